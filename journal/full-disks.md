# What a full or vanished disk did to a running job

The store's own tests said that a full disk was handled: the draft fails, its space comes back, nothing saved is lost.
Whole jobs on a small tmpfs (`tests/tests/storage/disks.rs`) showed how little of the problem that was.

| Tried | What happened at first | Now |
|---|---|---|
| Delete or cover a node's folder while it runs | The copies were mended at once, but every later snapshot aborted ("cannot note its open files"), 12 in a row until the test gave up: the ranks' undo journal lay in the same folder. | Local nodes with no files of their own keep that journal elsewhere. Any other node notices the loss and asks for a restore. Making an empty journal in place was rejected: it would forget which files a snapshot must carry. |
| Fill the disk under all of `--dir` | The job ran on for 25 s with no commit and **not one word**: the ledger could be read, so leases held, but no write landed, and warnings wait for writes. Each of the ten or more tries a second also left an empty file. | The embedded ledger writes each entry over the file of the last but one, so it needs no free block, and the job can abort, restore and end. A write that is retried for seconds is complained of. |

Three more were found by reading, and have tests that were written with the cure:

- A host with a full disk would have aborted every snapshot for as long as it stayed full, with idle spares beside it.
  Moving its ranks needs a commit, or costs a rollback. So it now *relays* its piece through a queue of 8 chunks to one
  peer, which serves the second copy. The price: that host has nothing to restore from, so a restore needs room there or
  a spare. A relay that does not commit alternates with the disk, so a wrong guess cannot stick.
- A restore that could not make its journal's folder ended the run with exit code 65. It waits for room.
- A rotten copy could have been replaced on another node and left where it was, for `verify` to complain of for ever.
  The recorded holders now come first, which also means that only the bad chunks travel.

## Figures

16 ranks of 64 MiB on 2 local nodes with 2 spares (1,199 MiB a snapshot), release build, all stores on one disk, on a
32-core machine under a load of 56 from other work, so the times are upper bounds. One run of each.

| Rewritten each step | Start to commit, four snapshots (s) | Node killed to running again; to two copies (s) | Agent's peak memory (MB) |
|---|---|---|---|
| all | 8.4, 7.2, 8.0, 4.3 | 1.3; 3.1 | 72, 76 |
| a tenth | 2.6, 2.0, 2.6, 2.0 | 1.4; 2.8 | 68, 75 |

The first snapshot writes everything in both runs, and took 8.4 s and 2.6 s: the noise is as large as the effect.
The agent's memory is more than twice what the store needs alone for 8 writers (31 MB at 1 GiB each). Each rank has two
writers, image and record, with up to 3.5 MiB of buffers each; that is the likely place to save.
