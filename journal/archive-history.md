# The archive's history

## The problem
The archive held one snapshot. A flipped bit that had been committed made every restore crash, and cost the whole run.

## History against settled output
Going back to a snapshot undoes the files that were written since, and a script may have been told that those are final.

| | Scripts | History |
|---|---|---|
| Everything kept holds settling back, as `--keep` does | Wait as long as the history is. A model that waits for its script waits as long | Always there |
| **A script's question gives up the history before its answer** | As prompt as without history | Next to none beside such a script |
| Go back anyway, with a warning | Prompt | A wrong result with exit code 0 |

The second is the default, and uses what [B981](bugs/bug-981-from-undoes-confirmed-files.md) built: the ledger and the archive note how far a script has been
vouched to. `--settle-after` gives the first, for a chosen time. It needs two snapshots: with only the held one pinned, no other would ever grow old enough to take its place.

A stopped job cannot note anything in its ledger, and a mark in the archive alone would race with the next allocation's `--from`. So it lists no more than it could before.

## Why the default is short
Snapshots are the smaller cost. Undo records must reach back as far, and hold every version of a restart file that was replaced meanwhile.
Two hours keep that small, and cover a fault that ends in a crash soon. A fault that shows only in the science needs `daily`.

## Age is work
By the clock, a week in the queue would leave one snapshot, and redoing an hour would thin out the next one to try. Each commit therefore notes how long the ranks have run to reach it.

## Steps must end
After a step back the job commits again on its way to the same crash. Stepping back to those commits would never end. So a crash counts as the same one, and only older
snapshots are tried, until the job has run twice as far as it had to redo, and a minute. That is a guess, but it only chooses among valid snapshots.

## What went wrong
- **A restore took 20 s instead of 1 s** with 307 epochs in the journal (two ranks that append to a log and close it, on a loaded machine). The rollback synced after each outdated copy
  that it dropped. Syncing each directory once afterwards still took 7 s for 229. With one sync of the disk it takes 2.7 s for 245, beside 1.2 s with no history.
- **The journal is larger than guessed**: 88 MB against 1.5 MB in that trial. Each epoch has its own copy of a file that was closed in it. Only the earliest after each kept snapshot is
  needed, so epochs could be merged. That is not done.
- **A suspension on a full archive gave up all history in vain.** It tried again before the note had changed, and no courier deletes what the note offers.

## What the note offers
The ledger drops a snapshot before the archive's note does. Its undo records stay until the note is known to have changed.

## The journal must not outlast what is settled
At first the undo records reached back to the oldest stored snapshot, although a script had been told that later files were settled. Its removal of a file that had been made again then looked like
a taking, and stopped the run: three of eight seeds of the promise check. The records now go as soon as the ledger has vouched for later work.
