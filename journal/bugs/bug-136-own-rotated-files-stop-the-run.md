# B136: Files that the ranks rotate among themselves stopped redone work

**How it showed.** One rank renamed `new` to `old` at each step, and another read `old` without waiting for it. After a loss the run ended with
65, "the job has put another file there this time", though nobody else had touched a file. A counter that the ranks replaced in turn did the same.
It came with the fix of [B21](bug-021-redone-work-reads-other-inputs.md).

**The cause.** The ranks were in another order than in the lost work, so the open found another of the job's files. Only those that had been
written since the last commit, or were listed under that very name, were known to be the job's.

**The fix.** Under a name that the job itself moves, a file is also read as it is if a rollback has put it back, or if the lists of outputs
have its size and time under any name.

**The test** is `a_rank_may_be_ahead_of_or_behind_another_that_rotates_the_jobs_own_files_when_the_work_is_redone` in `redone_inputs`.

So is a file that the job itself has moved there since the last commit, if it has also moved the one that was read, or if the lost work had not changed that name. The rank is then
only later than it was. That covers inputs, which are in no list. The test is `a_rank_may_fall_behind_another_that_rotates_inputs_when_the_work_is_redone`.

**Cost.** Under a name that the job moves, a file that it has moved there is read as it is, and is not compared with what the lost work had read.

**What that left.** A rank that is behind by a whole commit, and by two or more files, may still stop at one that is in no list. The case in `tests/known-issues` shows it. That cannot be
told from an input that somebody has exchanged since the loss.
One that was exchanged for another of the job's went unnoticed until the fix of [B808](bug-808-inputs-exchanged-after-a-rollback.md).

**Found by:** not recorded.

**That is closed too.** The log of the lost work keeps the files that committed redone work has moved, and the one that was read is among them. An exchange is still found first, as for B808.
The case is `fixed/b136_rotated_input_stops_redone_work.py`.
