# Notes of reads that a crash can lose

**The problem.** Redone work must get the answers that the lost work got, or stop ([B21](bugs/bug-021-redone-work-reads-other-inputs.md)). That needs a note of
each use of a path, and a power cut takes the notes that are not synced. So does the death of a file server's client. Release 4b149fb3 synced within allowances
of time, and its agent synced the rest every 50 ms. A flag that was polled in those 50 ms gave a wrong result with exit code 0, and a rank that polled caused about 30 syncs a second.

## The options

Syncs and seconds for one rank, from `scripts/count-read-syncs.py` on ext4. Each ran once, on a heavily loaded machine, so trust the counts and not the times.

| Load | 4b149fb3 | A. Sync each new answer (44f3c8f0) | C. Bounds and baselines |
|---|---|---|---|
| Looks for 2,000 absent names | 90, 0.09 s | 2,000, 6.8 s | 37, 0.34 s |
| Opens of 2,000 inputs | 171, 0.69 s | 4,000, 2.7 s | 38, 0.71 s |
| Ten looks at each of 2,000 inputs | 384, 0.44 s | 18,000, 18 s | 39, 0.78 s |
| An absent name every 10 ms, for 20 s | 666 | 50 | 8 |
| An open of one file every 10 ms, for 20 s | 657 | 100 | 16 |

**A. Sync each new answer,** and a repeated one when its count has grown by an eighth. It is simple and exact about first uses, but 4,000 ranks cannot pay for it. An open is a look
and a read, and A synced both; with care its second row would be 2,000.

**B. Sync nothing, and stop at any path that has changed since the cut,** or that is absent from a directory which has. This was worked through and not built, since it fails in three ways.

- It never ends. Nothing tells how far the lost work had come, so a `STOP` or a delivery three days after a machine's death would stop the run.
- A directory's time is moved by the job, by the rollback, and by the batch system's log. If the job's own record excuses it, a flag that a script removes beside the job's output goes unnoticed.
  If not, an undisturbed job stops.
- A cut has no time on the file server's clock, and the link that pins an open input moves its time of change at each snapshot.

**C. B, within bounds that are on the disk.** This was chosen.

- Each path has a *limit* on its count. Raising it takes a sync, and a path that reaches it within 10 s gets four times the slack. Limits are in the image, so a rank that polls for an absent name does not sync at a cut.
- After 24 syncs in quick succession a rank opens a *burst*: a durable mark that so many paths may each be raised once more without a sync. Bursts grow fourfold from 16 to 4,096, and the agent ends one that has not been used for 5 s.
- Before a first answer goes unsynced, its directory gets a *baseline*, one for all ranks in each epoch: its identity, its names, its links' targets, and a time from its own file system.
  A rank syncs any answer that disagrees with the baseline. Redone work applies the same test, so agreement proves that the answer is the same. A change in the baseline's own tick counts as a change.
- A use that finds one of the job's own files needs none of this.
- The doubt ends for a path at its limit, and for one thread when that has itself used more new paths than the rank's log and its burst allow.

The clock only sets the width of a bound. It decides between a sync now and a possible stop later, and never between right and wrong.

A log is suspect if its rank's mark is still there at the rollback, and the journal is on a file server or its disk has been mounted anew. An agent whose ranks have stopped syncs their logs and removes the marks.

## Wrong guesses

- One bound on all of a rank's uses looked enough. But a thread that polls would use it up while another thread is still behind.
- With bursts alone, and no single syncs, a model that gets a delivery each month would stop at the first one after every machine's death.
- A test in which redone work makes other calls showed that the source of a `rename` can be compared only if the job had not put it there itself.
- Each gap had to vouch for a change as the job's own. After two power cuts the newer gap could not, and `files_at_random` stopped. Now the oldest is asked.
- Each cut renewed the single syncs. With snapshots back to back on a disk that took 125 ms for a sync, a rank of that test spent half its time in them. Now cuts within 10 s of each other do not, and
  a rank in a burst does not sync during a snapshot for a name that it has itself made.

## What it costs

After a cut, a rank's first use of each existing file that the job has not changed since waits for a sync or a baseline. Up to 24 of those syncs can fall into the snapshot, where they count as pause.
Opens did that before, and looks did not. A polled path's sync [is now the agent's](polls-and-the-pause.md). The pause was not measured on a quiet machine, and nothing was run on a real file server.

Snapshots back to back are the worst case, since each epoch needs its own baselines. In 40 steps of `files_at_random`'s program with an interval of 30 ms, four ranks waited for 951 such syncs over
13 snapshots, against 431 over 7 at 4b149fb3. Of those, 390 were for 195 baselines. On ext4 and XFS a baseline now takes one sync.

After a crash in a burst, the gap is kept [until no thread or child can be behind](bugs/bug-2031-journal-grows-with-each-name.md), which may be for good. Meanwhile one rank reads the name records at each commit, to keep the list of the job's own changes.

**A stop flag that comes soon after a power cut** stops the run, and that stays. The disk has only a limit on the lost looks, so it is the same whether the redone look is a repeated one, which must miss the flag, or a new one, which must find it.
Hiding the flag up to the limit was considered and not built: a model that ends before then would miss it with exit code 0. Syncing each look is option A above.

## What a power cut can hide

The syncs of the last table have since been [paid for](files-at-rest.md#what-is-unknown), except during a snapshot.

This is the one argument for what is left of B21, B1183 and B1613 after a power cut. Take a use whose note is not on the disk when the power fails, and these two histories.

| | Before the cut of power | Afterwards | The job must |
|---|---|---|---|
| 1 | The job uses a path, and a script changes it | The job comes to that use again | get the old answer, or stop |
| 2 | The job has not come so far, and the script makes the same change | The job comes to that use for the first time | go on with the new answer |

A use changes nothing on the disk but its note, and the job's later output is unsynced too. So the disks are the same, byte for byte, and any rule acts alike on both. A rule that stops can do so only for a bounded set of paths, since otherwise it is option B:
a flag or a delivery three days later would stop the run. The limits and baselines are such bounds, and each needs a sync before the use that it covers. These uses have none.

| Use | History 2, which has to go on | What would part them, and its cost |
|---|---|---|
| An `rmdir` that found names, or a refusal beyond the single syncs (B1183) | A script empties a directory or opens it up, as it does before a delivery | A sync for each such failure. That was built for `rmdir`, and broke the promise of under one sync a step. |
| The last entry, if it is also damaged (B1613) | The power fails during that entry's sync, before the call has returned. Then an input is removed, or an older file is delivered by `mv`. | A second sync after each first, for the count. That was built, and took 1,565 syncs in 1,216 steps. |
| An open in `/etc` or `/usr/lib` (B21) | No script at all: a diskless machine starts from its site's present image, so every file there is new | A sync for each open. Option A took 4,000 syncs and 2.7 s for 2,000 opens, against 38 and 0.71 s. |
