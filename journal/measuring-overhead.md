# Measuring an overhead of half a percent

**Problem.** The bar for o is 0.5%, and o matters more to goodput than any other term. The first benchmark ran the
protected job and then the stock one, and compared their speeds. On a quiet machine the baseline gave 5.8%, -1.8% and
-4.6% ([baseline.md](baseline.md)). A virtual machine's speed wanders by several percent from one ten seconds to the next.

| Option | |
|---|---|
| More and longer runs, alternating | The error falls with the root of the time, at best. From 4 points to 0.2 is 400 pairs, or hours. Not built. |
| The fastest of many short steps | Steady, but blind to just what we look for: a keeper or an agent that takes a little now and then. It also needs the program's help. Not built. |
| Both at once, on different cores | Cores of a virtual machine differ as much as moments do. Not built. |
| **Both on the same cores, in turns of 50 ms** | Chosen. One job runs while every process of the other is stopped, so that any drift slower than a turn befalls both. It works for any program that prints as it goes. |

**Its error.** `cutline bench control` sets stock MPI against itself. Eight ranks on a quiet 32-core EPYC, six seconds
each: -0.45, -0.14, 0.24 and 0.25%. So one pair is good to 0.3 points, and four to 0.17. In the same minutes, commit
`384ad90` gave 2.75, 3.49, 3.55 and 3.75% on the traffic example: what had looked like noise around zero was a real 3.4%.

**Its bias.** Every change of turns stops and wakes each thread, and the protected job has more of them. Its timers also
run on while it is stopped, so heartbeats come twice as often for each second of work. Both count against cutline.

## C

The first benchmark left the agents as many free cores as they liked, and so found C = 0.3 s at 8 x 256 MB. With only as
many cores as ranks, the same build lost 1.8 to 2.0 s, of which the agents' processor time was 0.9 s for each rank. The
loss is twice that, we think, because ranks that wait for each other lose every slice that is taken from any one. A
cluster is usually run with every core busy, so that is the figure that is judged. The other is printed beside it.

## Wrong guesses

- The benchmark's first run ended with WRONG ANSWER: 26 equal steps, and another checksum. It had told the program to stop
  while that was still redoing steps after a restore, and the checksum was the right one for 19 steps. It now waits for a new line.
- A snapshot's cost was taken to end two steps after its commit. A build may put work off until then, which would
  hide it and slow the quiet stretch that it is compared with too. The span now lasts until the background is quiet.
- The first accelerated runs missed their prediction by 4.9, 3.2 and 5.6 points (76.1, 74.0 and 76.2% predicted for seeds
  1 to 3; 71.3, 70.9 and 70.6% measured; commit `b309900`, four ranks of 64 MB on two nodes, eight deaths 36 s apart),
  and a shorter one by 5.7.
  R had been measured on an ordinary node, but the run struck any, and of two or three nodes one is the coordinator's.
  Its death takes 7.7 to 7.8 s to a restore, against 4.6 s. The run now strikes what was measured, and prints its terms
  as they turned out. On 500 machines the difference is 3 s in one failure of 500.
- Once [that difference was gone](restoring-sooner.md), the run struck any node again (`4d13b05`), and seeds 1 to 4 did *better* than predicted: 88.7, 92.4, 87.5 and
  91.3%, for 85.6, 85.8, 83.3 and 89.1. Part was luck: six deaths at random moments miss T/2 by 1.5 points' worth, and those of seed 2 redid 0.9 s at the
  median, for an expected 2.7. The rest was C and L: means of very few samples, with L at 0.3 to 0.6 s for 0.24 in the run. The deaths now fall evenly over the
  interval, and C and L are medians of more. We also suspected that the first snapshot's huge pages speed the ranks up, and now count that, but it came to
  0.98 to 1.01. The next four runs are in [performance.md](early-performance.md).
- Two more ran on a machine with a load of 60 to 90. One was 1.6 points off, and the other predicted 192%. The benchmark needs a quiet machine.
