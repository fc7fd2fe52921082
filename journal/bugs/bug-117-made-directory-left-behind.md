# B117: A node was killed while it was clearing up

**How it showed.** `files_at_random with_the_journal_on_another_file_system` failed once under heavy load: the job ended with 0, and a directory that `--local` had made
was still there. [The work that was set aside](../set-aside-data-path.md) had once left a journal behind in the same way.

**The cause** is inferred, since neither run was kept. With local nodes the coordinator waits some four seconds for the others, and half a second after it the command
kills what is left. A node that is still waiting for a sync then never finishes removing its journals. The first guess, that a late snapshot makes the journal anew, was wrong: a test of that passed.

**The fix.** A node says when it begins to clear up, and the command gives it up to a minute.

**The test.** `a_node_that_is_slow_to_remove_the_journals_is_waited_for`, in `tests/tests/files/housekeeping.rs`.

**What it cost.** A node that freezes just then holds the command's exit up for a minute.

**Found by** the test suite under load.
