# Restoring sooner

**Problem.** At 8 x 2 GB a restore took 1.8 times as long as the disk needed to read the state, where 1.5 is allowed, and the
coordinator's death cost 3 s more than another node's. We blamed the first on fetching and loading taking turns, and the second on etcd's
election. Both guesses were wrong.

## A third copy that nobody needed
The agents' logs of one restore showed three fetches, where two would do. The decision that fenced the ranks also ordered the lost
piece to be repaired, on some neighbour; the next one placed the block on the spare, which fetched it too. To load 4 pieces the disk moved 10.
Repairs now wait for that one decision, a few milliseconds.

## The seconds of silence

| Option | Saves, at the reference load | |
|---|---|---|
| Survivors load while the spare fetches | Nothing on a cluster, where the spare is last anyway | Not built. |
| The spare loads straight from its peer | About 7 s by reckoning, or 0.03 points of goodput | Not built: each way in which a fetch can fail would have to be handled during a load too. |
| Put off the other repair until the ranks run | Nothing on a cluster, where other disks do it | Not built: it lengthens the time with one copy. |
| **Copy while the node is being waited for** | Up to 3.1 s, and the second copies are back sooner | Chosen (`b5c6b80`). |

A node is late after 1.2 s and lost after 4.3, and the ranks stand still in between. So when exactly one node is late, the coordinator
plans as if it were gone, and orders those copies. If it answers they are called off; one that is complete stays until the next commit.
A fault test objected to the first version, which also did this beside an open snapshot. It no longer does, so a death during a commit gains nothing.

## The coordinator
The 3 s were there with the embedded ledger too: they were the lease that a new coordinator outwaits. A lease already ended 4.3 s after the
quietest host was *heard*. But an echo can be long on its way, so that told a successor nothing. It now ends 4.3 s after the *sending* of the last pulse that
every host has echoed, and a host knows when it heard that (`da0bb83`). With the end put four pulses later, two of 10,000 seeds show an old rank
writing after the rewind, so the simulator does watch this.

In large groups it gained nothing at first: the new coordinator's first pulse came before its first decision, and granted a fresh lease.

A spare that wins the election still waits, which in a group of five is one time in four. Letting hosts stand first would delay the notice of a death, which
is promised within 5 s.

## Figures
From a node's freezing until the ranks run, in seconds; 4.2 to 4.4 of them are detection. Eight ranks on four local nodes and a spare, with stores in memory, on
eight cores of a busy Xeon. The commits took turns.

| | Before, `cefd605` | After, `4d13b05` |
|---|---|---|
| An ordinary node, 1 GB a rank | 12.0, 12.9, 11.3 | 8.7, 9.2, 8.1 |
| The coordinator, 64 MB a rank | 7.5, 7.7, 7.8 | 4.7, 4.8, 7.8 |
| The coordinator of 500; of 1,000 simulated nodes | | 8.0; 7.7, and with the first pulse mended 5.0; 4.7 |

We take the 7.8 for a spare's win, but did not keep that run's events. [performance.md](early-performance.md) has R at 2 GB, on a disk.

## Output that grows for three weeks
Every snapshot read each rank's whole log, and both holders read their copies back. A log only grows, so it now remembers what the store calls its whole chunks,
and offers those unread, except for 4 MiB in turn so that rot is found. The first snapshot after a restore reads it all once. This is counted in a test, not timed.
