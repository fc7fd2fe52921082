# B493: A rollback blames other programs where there were none (open)

**How it showed.** In the extended promise check, seed 43012, seven files `NAME.made-again-7` stayed at exit 0, with a warning that somebody had read them half made. The only reader
had come before that rollback, and a power cut followed. In `files_at_random` with more faults, rollbacks set bytes or files aside as another program's, and two snapshots aborted for the same reason.
The job's own files were right.

**Cause.** Not traced. The evidence for [B1](bug-001-archiver-takes-half-a-file.md) and B101 is a file's times and the job's notes, and a power cut loses some of both. When in doubt a copy is kept.

**Left open.** The copies can be removed. The last line of the warnings no longer blames anybody for them ([B642](bug-642-kept-copies-are-not-named.md)). The spare copies of seed 43012 have not been traced.
The job's own bytes whose notes a power cut has taken cannot be told from another's, short of syncing a note before each write. `b493_own_line_is_kept_after_a_power_cut.py` shows that, and is expected to fail.

One way to a needless spare copy has been traced, and needs no power cut: two of the job's processes set the times of one file at once, while it is being made again. Each then takes the other's
new time of access for a reader's. To overlook a time of access that equals the time of modification would hide a real reader who comes within a clock's tick of a write, so that was not done.

**Found by** the check of the promises.

**Since then,** the spare copies beside the job's files [have gone](../pruning.md), and with them the look at times of access. The copy after a power cut stays, without a warning if the seal has lasted.
