# Searching every order of events on the real coordinator

The first exhaustive search ran the real `Cut` under a stand-in coordinator of a dozen lines. So it said nothing of the
commit or the restore as they are written: of 26 planted bugs, it ran the code of six.

## Options

| | For | Against |
|---|---|---|
| Replay the simulator with a few choices changed | no second driver | its agenda holds closures, so no two states can be seen to be equal, and it never gets to *every* order |
| Derive `Hash` throughout `protocol` | quick fingerprints | some forty types, for a test's sake |
| **Know a node by how it prints, and remember what each input made of it** | one derive in `protocol`, on `LinkId` | printing is slow, and a second, small driver |

Only the third was built. A few states of each node make up very many of the group, so most steps are a look-up, and it
visits some 20,000 states a second. Printing does not show which parts of a bulletin are shared, which decides only whether an
unchanged part is sent again.

## Time
With clocks that may move at any moment, nothing is finite. Here they agree, and move only when nothing else can happen.
What a slow machine would cause is a fault instead: a freeze, or a write of the ledger that times out and lands whenever it likes.
Drift, leaps, partitions, full disks and the archive are left to the seeds.

## A wrong guess
We expected the states after a crash to merge, since the dead machine's share is gone. They hardly do: statuses and pulses are
numbered, and the history is in the record. Every order before a crash times every order after it had passed 900,000 states
on two machines, and barely left the last steps of the snapshot. So one stretch at a time gets every order, and the other a fixed one,
or a counted number of *detours* from it.

## Runs
Three ranks, two words in flight, a job that has committed once and is asked to again. A crash is a killed rank, a freeze, a power
cut or a lost disk, on any machine, which returns at any pause or not before the restore is over. States are those with more than
one way on. Times are processor time on a busy machine. Nothing was found.

| Options of `cutline-sim explore` | In words | States | Time |
|---|---|---|---|
| `--crashes 0 --timeouts 2 --traffic 1` | three machines, every order, any two writes time out | 274,263 | 21 s |
| `--after 0` | three machines, any crash in every state of the snapshot | 59,768 | 85 s |
| `--nodes 2 --spares 1 --after 0` | the same with a spare | 67,694 | 91 s |
| `--nodes 2 --timeouts 1 --after 0` | every order, any crash and any timeout | 256,559 | 92 s |
| `--kinds kill-rank --before 0` | three machines, every order of the restore | 2,218,994 | 112 s |
| `--nodes 2 --kinds cut-power,destroy --before 0` | every order of the election, the return and the restore | 66,420 | 9 s |
| `--before 1 --after 1` | three machines, any crash, a detour on either side | 100,684 | 80 s |
| `--crashes 2 --before 0 --after 0` | any two crashes, the second during the restore too | 588,082 | 8 min |

`make test` runs four smaller ones, in about 45 s of processor time.

## It can fail
Of the twelve bugs in [`tests/planted`](../tests/planted) that lie in `protocol`, eleven name one of those four searches, and are caught
by it. The twelfth, not outwaiting leases, is left to the seeds: it needs a machine that is cut off and still running.
