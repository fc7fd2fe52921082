# The undo journal lies beside the files, on one machine too

## The problem

A job on one machine kept its undo journal in `--dir`, or with `--local` in its archive. Whatever took that directory away, or back in time, took the journal along. What was left
agreed with itself, so the job appended to its own output and returned 0 ([B40](bugs/bug-040-old-copy-of-dir.md), [B856](bugs/bug-856-requeued-on-another-node-starts-anew.md)).
Four marks in the working directory tried to show it: a count, a time of change, an extended attribute and a signature with a lock. Each had a gap, and two caused false stops
([B451](bugs/bug-451-chmod-makes-dir-pass-for-a-copy.md), [B953](bugs/bug-953-running-twin-has-lost-its-lock.md)). Clusters never had these bugs.

## The decision

One machine follows the cluster's rule. The journal is `.cutline-JOB` in the working directory, or else in the first `--shared` directory that can be written, or else in `$HOME`. With none of
them, the job is refused. The marks are gone: three files, of 379 lines. No timing was taken. A job with an archive already had its journal there.

| Question | Chosen | Rejected |
|---|---|---|
| A read-only working directory | `--shared`, then `$HOME` | The archive. A backup of that takes the journal back too, which is B40 again. |
| What the signature holds | Directory, programs, arguments and array task; on one machine also `--env` and the file on standard input | Inherited variables, since one more of them let a resume pass for a new job. Nor does a cluster add `--env`: that would turn one of its stops into a warning. |
| `--fresh` without the old `--dir` | Takes the signature off the old journal, and names it | Removing that journal. Another `--dir` may hold a commit that needs it. |
| A job that is refused before any commit | Its journal goes if it has no undo record | Always removing it. The same command has to roll those changes back first. |

## What the move alone did not fix

**An incarnation's number was used twice.** We expected an old `--dir` to stop at the journal's floor. It got past the rollback instead, and failed only when a block was loaded. Its ledger had
chosen the number that the lost run had used, and the journal said that the rollback for that number was done. If the lost run has made no commit, that later check has nothing to object to, and the output is doubled. Now the command
reads the newest number in the journals, and the coordinator skips past it. The test is `a_backup_that_has_missed_a_whole_run_without_a_commit_rolls_that_back`.

**A copy of `--dir` could be started beside the original.** One of the marks had prevented that in passing. A command that resumes now locks the journal's directory, and also looks at the lock of
the `--dir` that its `config.json` names. Whether such locks reach another machine depends on the file system. An archive's claim always does. In one trial with this check turned off,
the two runs closed each other's gates in turn, until the copy stopped with 65 and the original ended right. That is no proof: both may choose the same incarnation's number.

**A backup that is copied over the working directory** used to resume, because it overwrote the marks. It now stops with 65, since the journal's newer entries stay, as any newer output does.

## The limit

If an old copy of the hidden journal is put back, alone or with `--dir`, while the files stay as they are, nothing may be left to object.

**An old bug that the move exposed.** `files_at_random::through_power_cuts` ended with 0 and another line than the plain run. It looked like a rare race in the new code, since the other runs had timed out or stopped before they compared anything.
But the line showed that `fstat` had given one link for a deleted file. A process hid our link only from files that it had deleted itself, and this test had never had its journal on the files' own disk, where links can be made. It now asks the kernel whether the name has gone.
