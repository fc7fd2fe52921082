# B38: A chain on own disks went on from stale restart files

**How it showed.** A block moved to a spare in segment 1. Segment 2 had a `--dir` of its own, started the block on its old machine, and read
the restart file of year 0. If the right machine was down, a spare took the block after 15 s. Both ended with 0.

**The cause.** The last placement was known only from `--dir` or the archive, and was only a preference.

**The fix.** At exit code 0 every machine notes with its own directories which blocks have left files, and which of them ended there. The
note is an extended attribute, so it goes when the directory goes, and nodes that share a directory see the same one. Spares leave it too,
so one machine of the last run is enough to notice that another is missing. A block without a snapshot starts only where its files are.
`--start-anywhere` is the way out, because people put `--fresh` into loops.

**The tests,** in `rerun`: `the_next_segment_waits_for_the_machine_with_its_files_even_if_no_state_directory_is_left` and
`a_segment_that_loses_a_machine_before_its_first_commit_goes_on_without_its_files_only_when_told_to`.

**The cost.** A run waits for a machine that has the last run's files, whether it needs them or not. One that died just as the last run
ended has no note, and needs `--start-anywhere`.

**A second mend.** A segment whose block had moved ended on a spare, with only the files that it had changed itself. The next one started there, and silently got the
spare's version of a restart file from two segments back. The doubts that are left at a block's end are now kept in a hidden file, and a later run stops with 65 if it uses such a
path before somebody has changed it. The test is `a_later_segment_stops_at_a_restart_file_that_has_stayed_on_a_lost_machine` in `spares_inputs`.

**Listings.** A program that finds its newest restart file by listing the directory never asked for the one that had stayed behind. A listing now counts as a use of each such file
that is missing here. The test is `so_does_one_that_only_lists_its_directory`.

**Left open.** If no machine of the last run takes part, and there is no `--dir` or archive to tell, the segment finds what `mpirun` would. No fix is possible. Those
machines hold exactly what they would for a first segment. A note in the home directory would say that this command has run at this path before, but so it has when a user repeats an
experiment in a fresh scratch directory, and the two differ only in what the user means. The case is `b038_chain_on_wholly_new_machines.py`.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
