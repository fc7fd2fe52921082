# Separate machines, after the new data path and undo journal

[Earlier runs](real-machines.md) were of code that has since been rewritten: the saving of memory, the undo journal, the restore and the links.

## The questions, written before any machine was borrowed

One machine has run 1,000 nodes as processes. They share a clock, a page cache, a loopback and 32 cores, so these are still open.

| Question | Why one machine cannot tell | Smallest group |
|---|---|---|
| Do 1,000 machines, each with its own core, disk and link, end right through destroyed machines, a partition, late markers, a slow disk and a power cut, with none wrongly given up? Do L and R grow faster than a plain copy? Do they start in 30 s, and cut within 50 ms? | Local nodes are given more time when they crowd a core, lose no unsynced write, and copy through memory. | 16 as the base, 128 to rehearse, then 1,000 |
| Does the formula predict a real model's goodput through silent deaths, with the default interval? | Copies and restores cross no network there. | 8 and spares |
| Are a slow disk and a slow link named and left behind? | Nodes that share a device are not compared. | The same |
| What are the pause and C with separate clocks and links, and does the pause gate hold on 32 machines? | The doses rest on a time base that local nodes get for free. | 4; 32 |
| Are direct links or the proxy quicker for a real model? | Loopback has no latency to hide the proxy's behind. | 4 |

16 and 128 machines then ended right with the same scripts, so 1,000 were asked for.
That was refused: no more than 500 could be had. So the first question is put to 500, the size of the reference load.

## LAMMPS through silent deaths

Written before the run. The liquid of `cutline bench` with 2,048,000 atoms takes 1,500 steps on 16 ranks: 8 machines of four cores, and 2 spares.
Without snapshots a step has just taken 0.2344 s, so the work is 351.7 s. A trial with 11 commits and two deaths gave C = 0.32 s (the median `cost_ms`),
L = 1.2 s and R = 5.6 s. The gaps between deaths were drawn as 20 s plus an exponential with a mean of 45 s, and each death is another working machine's.

    scripts/scaling/predict.py 351.7 0.32 1.2 5.6 26 60 144 212 236 357 402

**The prediction is 490.8 s, a goodput of 71.7%,** from the line of step 0 to the last. These machines' pace has drifted by a fifth within minutes. So the result
will be given twice: against the pace above, and against the run's own pace in the steps that no snapshot or restore touches.

**It took 554.8 s: 63.4% against the pace above, and 72.0% against its own,** which was 0.2663 s a step. The first misses the two points that are allowed, and the second meets them.
In successive spans of 50 s the untouched steps took 0.251, 0.235, 0.244, 0.240, 0.292, 0.386, 0.345, 0.297, 0.267, 0.237 and 0.239 s. A run without snapshots just afterwards took 0.312 s,
so the drift is the machines'. Still, the second figure would hide any slowness that outlasts a snapshot.

Each death was a partition and then a power cut, and the machine came back 12 s later with an empty disk. None hit the coordinator. There were 57 commits, with a median C of 0.34 s and L of 1.0 s.
The first two deaths came before any snapshot, as predicted, and cost 64 s. All 376 lines of the table, and a dump of 1,000 atoms, equalled those of stock `mpirun` on one machine of the same make.
`mpirun` could not be run across these machines, so the steady overhead is in neither figure.

## The runs on 16, 128 and 500 machines (984b7dc8)

[The manual](../docs/reference/scaling.md#separate-machines) has the table. The checker held 19,007, 215,086 and 903,312 bursts of messages, and 72, 732 and 2,940 files.
A machine's record was copied just before it was destroyed, so it ran with `--gaps`. The five snapshots of `traffic` at each size ended with 0; that program checks its messages, but its result was compared with nothing.

- **Growth from 16 to 500.** L grew 1.78 times, and R after a host's loss 1.29 times. The plain copy grew 1.51 times on the slowest machine, for which a commit too must wait, and 1.15 times on the median one.
- **At 16 the first restart after the power cut returned 2** on every machine ([B1015](bugs/1015-variable-of-each-machine.md)). The table has the second. The larger runs had `--ignore-env` from the start.
- **A delayed link is not marker skew.** It holds up the prepare, and the cuts then come together. It also found [B1016](bugs/1016-delayed-link-blames-a-peer.md), and at 16 gave a pause of 1.6 s by cutline's clock.
  At 500 one rank was therefore stopped to hold the prepare, and another as the first went on. That gave 2,951 ms of skew, a commit after 5.4 s, and a pause of 183 ms.
- **At 128 the first machine died after the snapshot** that it was meant to spoil; that restore took 0.7 s. A second was destroyed with its disk slowed, so that the snapshot was still open.
- **Cuts within 50 ms were not shown.** Only a snapshot's first and last cut are recorded, by their machines' clocks. Those were set to about a millisecond before each start, and drifted about 30 ms apart.
  After each larger run's power cut one clock fell over 200 ms behind: its rank received messages before they were sent. That explains eight of the ten misses at 128, and two of the eleven at 500.
- **By cutline's clock, 15 of 33 commits at 500 had a pause over 100 ms,** and the worst 288 ms. At 128 it was 3 of 30. One core there carries the rank, the agent and the tunnel.
- After a power cut every machine warns that its files are made again, which is 490 warnings.

## A slow link, and the proxy

In the trial with LAMMPS, one machine's link was capped at 5 Mbit/s just before a snapshot. It was **named after 22 s**, where 15 are promised, and fell silent 4 s later. Its ranks ran on a spare after 27 s, at the old pace.

With 256,000 atoms on 24 ranks of those 8 machines, 200 steps took 12.1, 11.1 and 9.9 s over direct links, and in turn 13.1, 16.0 and 10.4 s through the proxy. The tables were the same. Direct links stay the default at this size.

## The pause on 32 machines

See [B1017](bugs/1017-late-messages-during-a-snapshot.md). That run left one question for 16 machines: are the late messages the fault of the copies?
A plain copy did not show them, so 16 were borrowed once more: does a process that has nothing to do with cutline see the same delays, in its echoes or in its own sleep?
