# B130: A file whose creator died at once was left behind as somebody else's

**How it showed.** `ranks_killed_in_the_middle_of_a_change_are_rolled_back` failed in 7 runs of 112 on a busy machine. A `NAME.set-aside-2` was left,
and with it the new directories that it lay in.

**The cause.** A process notes that it has created a file only after the call. If it was killed in between, and another rank then wrote to that file,
the rollback found a new file with bytes in it that nobody had claimed, and took it for an outsider's. In all four failures whose notes were
printed, no session was a creation, and one had found the file empty. The short file that takes the place of a large one in `ftruncate` had the same gap,
and needed no second rank, since it is not empty when it gets its name.

**The fix.** A new file that a process of the job has found empty is judged like one that the job has created. The short file is noted before it gets its name.

**The tests.** `so_is_one_that_another_rank_has_written_after_its_creator_died_without_noting_it` in `crates/node/undo/tests/interruptions.rs`, and
`a_rank_that_dies_as_it_cuts_a_large_file_short_leaves_nothing_behind` in `crates/node/files/tests/rollback.rs`.

**What it cost.** If an outsider creates an empty file under a name that the job has freed, and the job writes to it, a rollback deletes it and no longer
sets it aside. An outsider's later edit is noticed as in any file of the job's.

**A second mend.** A rank that died just after it had renamed a file from an excluded directory into a journalled one had that file set aside too. That is now noted before the call
as well. The test is `nor_does_one_that_dies_as_it_moves_a_file_in_from_an_excluded_directory`.

**Found by** the test suite under load.
