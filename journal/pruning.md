# What seals and `--beside` have made needless

**The problem.** The file code had about 55,000 lines, and a survey had found 12,500 that [seals](seals.md) and [`--beside`](beside.md) might replace.
The terms were that no case becomes wrong, that no job stops which is alone, that every stop leaves the commit usable, and that a habit turns into a stop only
where `--beside` serves it better. Viewers, deliveries under new names, a stop flag and scripts that ask have to go on.

**The finding.** Under those terms about 1,850 lines could go, and 1,000 took their place. The survey's own column "what users lose" has wrong results in it, and most of what it called
guesses and repairs is *detection*: the code that tells another program's change from the job's own. A stop needs that as much as a repair does.

## What has gone

### Four guesses about answers
One guess watched for the same bytes, one for a wait at an absent name, one for a wait at a file that stays or grows, and one for an arrival at an emptied name. Each had its own
idea of a wait, a request and a steering file. The rule is now: **a second delivery under one name stops the run, if the first has come while the job was in doubt** (`input_replay/answers.rs`).
The doubt begins with a restore that has undone output, and ends four snapshots after that has been made again, or when the rank next puts a file in place, whichever is later.

| Exemption | Why |
|---|---|
| A script has heard of a commit between the two | That is what `confirm` is for. It does not count if the rank had waited for the first after a request that was not committed. |
| Redone work is shown what the lost work has found | That was judged when it was first found. |
| The rank has gone on past the name, from the second cut after the first delivery on | It is a steering file. This now holds only under `--if-taken redo`. |
| `--if-taken redo`, unless a script has taken a file and the same bytes come again | It is the cure. |

It closes two of [B138](bugs/bug-138-answer-to-a-repeated-request.md)'s three remaining kinds in whole or in part, the needless stop B1731, and the race for the message, B2566.
The price is that a stager under one name stops at its second delivery after any loss. It used to go on if the model never put a file in place, or never waited.

| Tried | Outcome |
|---|---|
| No end to the doubt, and no exemption for steering | Not built. A person who edits a polled control file twice in a month would stop the run, and `--beside` is no use to a person. |
| Forget a name only after the doubt has ended | B1732's case stopped: a flag that is touched twice, two snapshots apart. |
| Let redone finds stop the run too | Three tests of replayed deliveries stopped, although the lost work had had both. |
| Count the lost work's version at a redone removal | B1734's case stopped. Its delivery had gone with its directory and come again, and counted twice. |

### Repairs while the job runs
The job's calls used to put a taken name back, set an intruder aside and repeat themselves. A finished file came back as `NAME.made-again-N`, also for a reader that only its time of access gave away,
for which every descriptor got `O_NOATIME` and `F_GETFL` lied. By default the run stopped anyway, so all this served only `--if-taken redo`.
Now **a taking in redone work is one more loss**, and the rollback decides as it always does. The kept files have the one whole copy.

The first plan was a stop under `redo` too. But then the same archiver would stop the resumed run again, so the cure would not work. One more restore is right, and needs nobody.

### Two more rules
- **`redo` waits for any change of a log that the job reads** ([B2548](bugs/bug-2548-redo-keeps-a-scripts-version-of-a-log.md)). That was refused earlier because it stops for a colleague's line, which `--beside` now serves.
- **A power cut brings no warning for a file whose seal has lasted.** On 16 machines there had been one for each history file. The copy is still made, since a seal does not show an edit during the job's own write.

### Slow snapshots after a loss of many files (B2740)
After a restore that had lost 760 small files, the next snapshot stayed open for over 142 s on a busy disk. Each kept file waited for three syncs, one after another. Those, and the
comparison with receipts, now run on many threads. A second part remains: each snapshot after a loss reads all records of names since the last commit, to follow the job's renames. A job that
has had no loss did that only for a warning, and now does it for 100 names a snapshot on average. None of this was timed.

## What has to stay
These were decided by reading the code and its tests, and no deletion was built.

| Part | Without it |
|---|---|
| Receipts, notes, `ownership`, `audit`, `tails`, `logs` | An edit during the job's own write would be undone with exit code 0 even without a power cut, and a job that writes without pause is in a write most of the time. So would an edit that keeps the time, and any edit on a file server, which has no seals. The trial that switched three of these checks off had only edits between the job's calls. |
| The watch's marks and pins | A commit within redone work holds half-made files. If one is then taken, only the pin keeps that commit usable. The judge could pin every file of the lost work instead, but only the count of closes says when to stop, and until then `gzip` refuses them all. |
| Kept files | A script that has copied half a file leaves no evidence, and may remove the file after the job's end. The copy is all that makes that loss good. |
| `ends`, `spans`, `edits`, `sources`, `owners`, `awaited` | They find changes, and repair almost nothing. `owners` is what keeps a job that is alone from stopping when its ranks come in another order. |
| Copies of small inputs, and with them `tasks` | A namelist that a person edits before a loss would stop the run, and `--beside` does not serve a person. So B21's task farm and B1610 stay. |
| Waiting deliveries | They are what makes `--if-taken redo` work as the cure for the rule above. |

## Before and after
Each case ran once, on a machine with a load of 70 to 240. Every case kept its verdict. The file server is `bindfs`.

| Cases of `product.py` | RIGHT | STOP | LOST | Wrong |
|---|---|---|---|---|
| 160 of the recorded ones | 55 | 101 | 4 | 0 |
| `--server --sample 100 --seed 2680` | 27 | 68 | 5 | 0 |

`wander.py` was right with the seeds 26801 to 26822, which were run only afterwards.

A wrong guess: the rollback first gave a name back by its path, as the running job had done. A link in the place of its directory then led it to change other files, which an existing test found.

## A stop flag after a power cut still stops the run
The count of the last looks is lost, so the flag could only be hidden for as many looks as there may have been. Each rank and name has its own bound. One rank would then see the flag before
another, or a marker before its data, which no plain run does. `--exclude` remains the cure.
