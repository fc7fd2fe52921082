# B989: `--from` finds files that answer the given-up work (fixed, unless the program had failed)

**How it showed.** A script adds one flag after each step, and the model counts them. After `--from 1` it gave `1 4 4 4` for `1 2 3 4`, with exit code 0. `--step-back` was right.

**Cause.** `--from` was treated like a command that begins the job again: its user may have added a missing file, so looks, listings, removals and creations were not replayed.
But nothing tells that user's file from a script's answer.

| Option | Why not |
|---|---|
| Replay, as `--step-back` does | A user who has added a file to mend the run, as the release's documents allow, would get the old result with exit code 0. |
| Replay only names that the given-up work went on to find | The user may have added the file too late, and go back for that reason. |
| Stop, and let the user choose | Chosen. It costs a second command, also for a flag that the model only waits for. |

**Fix.** After `--from` the replay runs as usual, and `check_replay` stops with 65 wherever it would show something else than what is there. `--resume` replays, and `--exclude PATH` shows the present.
A file that the job had consumed, and that the rollback itself has put back, is hidden without asking. Only a restore of the very snapshot that `--from` names counts as going back.

**Left open.** When the program fails, the notes of its reads are dropped, so that the next command sees a mended input. A `--from` after that has nothing to compare with, and sees what is there.
Keeping the notes of the epochs before the last commit would close that, but then every mended namelist would need `--exclude`.

**Test.** `going_back_stops_at_names_that_have_come_or_gone_since_until_the_user_chooses`.
