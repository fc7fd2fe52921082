# B989: `--from` finds files that answer the given-up work (fixed)

**Who found it.** Trying `--from` by hand, and then independent testing of the operator's tools.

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

**What that fix missed.** A failure of the program dropped the notes of its reads, so that the next command would see a mended input. `--from` then had nothing to compare with. Nor had `--retry`:
where a script stages each month's forcing under one name, it read a later month's, with exit code 0. And only the first restore of a command asked, so that after a loss the user's cure was hidden with a warning.

| Option | Why not |
|---|---|
| Keep only the notes from before the last commit | It leaves the bug in the last interval, and so in `--retry`. |
| Take what has changed after the failure for the user's | A script can be slow. That is a guess from a time. |
| Keep in the ledger which work was given up, as a fix that never shipped did | It changes the format of the record. |
| Keep all notes, mark them in the journal, and ask | Chosen. |

**Second fix.** Only a job with no commit forgets its reads. A failure or `--from` marks the logs as given up (`reads/given_up.rs`), and a rank asks about their notes in whichever restore it comes to them.
An open input that has grown is asked about too, or a forcing file that was too short could not be made longer. A mended namelist may need `--resume` anyway, which must not silently bring the old one back.
So after a failure that flag is the answer only once a rank has asked.

**Cost.** An input that the failed work had read since the last commit, and that the user then mends, needs `--exclude PATH` beside `--retry` or `--from`. It used to be read as it was. The first command stops with 65 and says so.

**Tests.** `going_back_stops_at_names_that_have_come_or_gone_since_until_the_user_chooses` and `going_on_after_a_failure_stops_at_what_has_changed_since_until_the_user_chooses`.
