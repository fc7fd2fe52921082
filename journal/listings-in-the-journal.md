# Listings that grew with the square of the job

**The problem.** `strace` of jobs of 2 to 16 nodes (N) and 8 to 64 ranks (R), each rank with a log of its own, showed three such rules in 4b149fb3.
A restore listed 8 R² entries in the journal's `watched/` and 23 N² in `disk/`. A snapshot listed 12 N² in `disk/` and in the epoch.
At 500 x 8 that projects to 130 million entries for one restore. The least that is needed is none: each node knows the names that it wants.

| Who listed | What it does now |
|---|---|
| Each process, and its agent for it, listed all marks of the watch. | The rollback records 16-bit hashes of the watched names once. A process opens a mark by name if the hash fits. |
| Each block listed `disk/` to find its own lists of outputs. | They are in `disk/lists.0.BLOCK/`. |
| Each block listed `disk/` to remove its old notes. | Block 0 removes those of all. |
| Each block listed `disk/` for the notes on a `$TMPDIR` that stays, even if there was none. | Those have directories of their own. |
| Each block listed the ended blocks, to learn whether it is the first that still runs. | It looks for the earlier ones by name, and stops at the first that runs. |
| Each block listed the epoch to find its own notes. | It opens them by name. |

The changes were not counted one by one. [`file_calls.rs`](../tests/tests/files/file_calls.rs) compares the calls and the listed entries for each rank at 2 and at 8 nodes.
These are the entries of `disk/` that were listed for each rank, in one run each, with one rank to a node:

| | Before, 2 nodes | Before, 8 | After, 2 | After, 8 |
|---|---|---|---|---|
| A snapshot | 45 | 122 | 17 | 12 |
| A restore | 135 | 279 | 56 | 42 |

All calls together hardly changed: about 660 for each rank and snapshot at 8 nodes, and 1,400 for a restore.

**Wrong guesses.** The first test summed the entries of all directories, and passed without the change: at these sizes the listings that do not grow are most of the sum.
The second also counted the journal of `$TMPDIR`, and failed with the change. Local nodes share that one, and each still lists it. No test counts the listings of `watched/`.

**Not taken from the first attempt.** There block 0 alone renewed the journal's lasting links. That saves a fixed number of calls for each node, and nobody would do it once block 0 had ended.
The first attempt also gave the hashes to the recorders of a machine's own journals, whose names are not all among them.

**A race that the first attempt had.** "Has any block been here?" reads `disk/` in small steps and stops at the first such note. Block 0 adds its new note and removes all the old
ones, so a slow listing could miss both. A second listing follows a first that finds none. This was found by reading, and has no test.

**Left.** When a block ends, it lists `disk/` and `watched/`, so the end of a job is still quadratic. So is a new command's look at a `$TMPDIR` that stays, and all work in a machine's own journal that many local nodes share.
One thread still rolls back the shared files of all ranks.
