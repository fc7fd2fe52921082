# B851: By ssh, a loop with a full archive skipped its second run

**How it showed.** The second command said that the job had already finished, and returned 0.

**Cause.** A full archive takes no note, only a name that says that the job has ended. The command discards the archive for a new job only if it has a note. Its hosts always run with `--once`, and went by that name.

**Fix.** A command that begins a new job discards an archive with such a name too.

**Test.** `a_loop_runs_every_segment_although_its_archive_is_full`, in `ssh`.

**Cost.** None.

**Found by** an independent tester of the operator's tools.
