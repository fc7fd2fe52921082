# A rank that polls a file does not wait for the disk (B1010)

## The problem

At 8 x 2 GB, all six snapshots of the release paused for 0.3 to 1.3 s. Sampling found rank 0 in `fdatasync`: it looks for a stop file once a step, and
[each path has a limit](lost-notes-of-reads.md) that the rank synced itself when it got there. During a snapshot, a sync of 64 bytes by another process took over 100 ms in 63 of 118 tries,
and up to 1,461 ms. So a rank cannot afford even one.

## The options

| Option | Result |
|---|---|
| Exclude the stop file. | This only hides the pause from the benchmark. |
| Have no limit while a snapshot is saved. | It was not built. After a power cut the doubt would never end, and any later flag would stop the run. |
| Keep the count in shared memory while a snapshot is saved. | It was not built. A killed node would lose counts that are now replayed exactly. |
| Keep the next limit with the log's entry, and let the agent sync it. | Two runs each still had a pause of about a second, which was not traced. A cut ended that entry, the agent did not sync during a burst, and the doubt grew by half. |
| Keep it with the path's counter. | This was chosen. |

## How it works

When half of a path's slack is used, the rank writes the next limit and asks its agent for a sync. While a snapshot is saved, it does so at a quarter. The limit counts once that sync has ended.
Until then, each new entry and each cut records it too, since either supersedes the entry that has it. The slack doubles until it lasts for 10 s, or for 30 s during a snapshot.
A rank that does reach its limit syncs as before, so the disk always bounds the lost uses. In a model with syncs of 4 s, no poller with a period of 1 ms to 9 s waits after its first minute.

The price is that the doubt after a power cut is now never less than half of the slack, and that it reaches about a minute of polling during a snapshot. A flag that comes within it stops the run.

Three smaller changes came with this, and none was timed by itself. The checkpointer no longer holds the program's lock while it syncs outdated notes. The close of an input is left to the agent
until the commit. A sync asks for the rank's epoch after it has taken its number; before, it could pass for one that covered a newer log.

## Measurements

The command was `cutline bench cost -n 8 --nodes 4 --state 2G`, on a quiet 32-core virtual machine whose ext4 has no journal. Both runs also had the [new saving path](ring-and-doses.md), and none
was made with that alone. The second was ended by a time limit before it printed its sums or checked its answer.

| Run | Sums of gaps, ms | Longest gaps, ms | `pause_ms_max` |
|---|---|---|---|
| 1 | 69, 29, 28 | 24, 18, 21 | 24, 12, 21 |
| 2 | | 38, 29, 30, 23 | 27, 19, 22, 19 |

The ranks were sampled about every 5 ms, and no sync showed in any of those gaps. What remains is the cut, and up to 30 ms in which a rank is runnable but has no core.

## What is still open

- `pause_ms_max` was 7 to 45 ms below the meter's sum. It sees neither the wait for a core nor the wait for another rank's cut, and it stops counting delays when the rank's image is sealed.
- A rank still syncs for a path that it polls less often than every 10 s, for a directory that it keeps listing, for an answer that has changed, and for its first use after each cut of somebody else's file that exists.
- The first note after a cut makes a log. On a file system with a journal that may wait too, which was not measured.
