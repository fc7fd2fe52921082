# B990: A script's change at a name that the job has used passes for the job's (fixed)

**How it showed.** Lost work renames `in` away and back, and lists it. A script runs `mv in aside; mv other in`, and the redone listing is of the other directory, with exit code 0.

**The first guess was too narrow.** It blamed one line of `as_before`, and noted the directory's identity. The test for that fix failed on its control, a plain `touch in/c`. A table of 16 looks and changes, each at four
moments, then gave 37 wrong results of 64. One is ordinary: the model makes a directory and polls for a flag in it, and the redone work sees the flag early.

**Cause.** The job's own changes must not be replayed, since ranks come in any order. A change counted as the job's if the job had *ever* changed that name, or any directory above it.

**Fix.** `input_replay/authors.rs` finds the one name that decides the answer, and asks whether it still has what the job left there. That is known from the name's last turn, or else from the lost work's `handled`, which each rollback
and each commit brings up to date. A note says likewise whether the lost work's answer was already somebody else's doing, which shows a file that a script has since withdrawn.
Any other change is hidden as usual. If the job has changed a directory on the way, a look stops the run instead, and so does a listing of another directory than before.

| Option | Why not |
|---|---|
| Replay the job's own names too | A rank would see a flag that its maker has yet to make again. |
| Excuse a change only if *another* process has used the name | One process that polls by the clock is out of step with its own lost work too. |
| Order the looks and the changes by their times | Ties, and the clocks of several machines. |

**False stops on the way,** both found by `files_at_random`: a dangling link passed for a file that had come, and the names in a directory that a rollback had rebuilt were looked up under its new identity.
Work that moves its directories otherwise than the lost work did was stopped too. So a note has the directories on its way. Another way is the job's doing if every name on it is as the job left it, or is older than the lost log.

**What is left.** Six cases of the table are scripts that remove committed files, or the contents of a directory that the job has renamed and committed. That is [a limit](../../docs/reference/limits.md#scripts-beside-the-job) already.

**Cost, counted and not timed.** The first look at a path in an epoch, and each listing, list the journal and read a few records.

**Tests.** `a_scripts_change_at_or_below_a_name_that_the_job_has_used_is_not_the_jobs_own` and the one after it.
