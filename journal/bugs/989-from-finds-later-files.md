# B989: `--from` finds files that answer the given-up work (fixed)

**How it showed.** A script adds one flag after each step, and the model counts them. After `--from 1` it gave `1 4 4 4` for `1 2 3 4`, with exit code 0. `--step-back` was right.

**Cause.** `--from` was treated like a command that begins the job again: its user may have added a missing file, so looks, listings, removals and creations were not replayed.
But nothing tells that user's file from a script's answer.

| Option | Why not |
|---|---|
| Replay, as `--step-back` does | A user who has added a file to mend the run, as the release's documents allow, would get the old result with exit code 0. |
| Replay only names that the given-up work went on to find | The user may have added the file too late, and go back for that reason. |
| Stop, and let the user choose | Chosen. It costs a second command, also for a flag that the model only waits for. |

**Fix.** After `--from` the replay runs as usual, and `check_replay` stops with 65 wherever it would show something else than what is there. `--resume` replays, and `--exclude PATH` shows the present.
A file that the job had consumed, and that the rollback itself has put back, is hidden without asking.

**What the first fix missed.** A failure of the program dropped the notes of its reads, so that the next command would see a mended input. `--from` then had nothing to compare with.
Nor had `--retry`, which gives up the work since the last commit in just the same way. And only the first restore of the new command asked: after a loss, the user's cure was hidden with a warning.

| Option | Why not |
|---|---|
| Keep only the notes from before the last commit | It leaves the same bug in the last interval, and in `--retry`. |
| Take what has changed after the failure for the user's | A script can be slow. That is a guess from a time. |
| Keep all notes, and ask | Chosen. A mended namelist now needs `--exclude`. |

**Second fix.** Only a job with no commit forgets its reads: its next command is a new run, which sees what is there, as under `mpirun`. The record has the first incarnation after the last `--from` or `--retry`
(`given_up_before`), and a rank asks about each note that is older, in whichever restore it comes to it. Notes of work that is lost later are replayed unasked, and a `--retry` that stands in a script does nothing
to a job that has not failed. An open input that has grown is asked about too: otherwise a forcing file that was too short could never be made longer.

**Tests.** `going_back_stops_at_names_that_have_come_or_gone_since_until_the_user_chooses` and `going_on_after_a_failure_stops_at_what_has_changed_since_until_the_user_chooses`.
