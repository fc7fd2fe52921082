# What `--interval auto` knows of C

**Problem.** Young's rule needs C, the compute lost to a snapshot. The first version assumed 0.7 ns for each byte of a
rank. The benchmark then showed that one build loses 1 ns a byte with cores to spare and 7 ns without, and a program that
changes little of its memory loses less again. An unmodified program does not say how far it has got.

| Option | |
|---|---|
| The pause, or a price for each byte | The pause is a hundredth of C, and no price fits both cases above. Kept for ranks that cannot be timed. |
| The rate of its messages | True progress for a steady program, but many send in bursts, or hardly at all. Added later; see below. |
| The agents' processor time | Costs nothing where cores are free, and misses page faults. Not built. |
| **User time of each rank's main thread** | Chosen. Pauses, faults and waiting for a core all take from it, and the agent can read it from outside. |

The agent holds each rank's user time during a snapshot against its pace since the last. The coordinator averages over the
ranks, since the worst of 4,000 noisy readings would be mostly noise, and takes the median of seven commits.

**It reads low.** Time spent spinning for a delayed peer looks like work. With four ranks of 256 MB in lockstep on four
cores, it read 0.9, 1.2 and 1.6 s where `cutline bench cost` measured 2.5 to 3.0 s. We let that be, since the optimum is
flat: 43% of the true C gives an interval a third too short, and 9% more loss, as 1.09% is to 1.00%.

At 8 x 2 GB on eight cores it did much worse: -2.2, 0.1, 4.0 and 4.4 s, for a true 14 s. The benchmark rests for only a few
seconds between snapshots, which gives a poor pace, but that may not be all. A reading of 4 s costs a fifth more loss, and one
near zero would cost far more.

We blamed the spinning, and thought of counting messages or empty polls instead. But over a whole snapshot, user time said 5.1 s where the program's
steps said 5.3. The gauge had simply stopped too soon: when the node's own piece was saved, with its peer's copy still to be taken. That work was
missed, and slowed the rest against which the next snapshot was held. It now runs until the commit, and is reported with the next one (`955055f`).

| 8 x 512 MB on eight cores (s) | It read | `cutline bench cost` |
|---|---|---|
| Before, two runs | 1.8 to 2.1 | 3.1 to 5.1 |
| After, one run | 2.7 and 2.8; 1.8 for the first, which has no earlier one | 3.7 |

A quarter too low costs 1% more loss, as 1.01% is to 1.00%. The two builds differ in more than the gauge, and 2 GB was not run again.

**The second gauge.** At 8 x 2 GB the first went on to read -1 to -9 s. It took its pace from the whole rest before a snapshot, in which the last
one's memory was still being packed, and its figure came a commit late. Now:

- The pace comes from the second halves of the rests. What is lost in a first half is added to the next commit's cost.
- Progress is the count of messages sent, where those flow evenly: the noise of the count in quiet spans must be under a quarter of the loss, or
  under that of user time. Messages show spinning and slower memory too, and owe nothing to how memory is saved. Otherwise it is user time, as before.
- A host goes on reporting after its piece is saved, with each heartbeat, so the commit has its own cost.

| `cutline bench cost -n 8 --nodes 4 --state 256M --snapshots 4`, a quiet 32-core EPYC | Compute lost (s) | `cost_ms` over that |
|---|---|---|
| One run | 1.61 to 1.69 | 0.99, 1.00, 1.02 |
| Another | 1.72 to 2.26 | 0.90, 1.00, 1.03 |
| A third, with three snapshots | 1.33 to 1.56; 6.67 for the job's first | 0.91, 1.03; 0.95 |

The outside meter counts that program's messages too, so this is the gauge's best case. Three more runs were cut off by their
time limit of about 100 s; in the two whose events were kept, first snapshots took 24 and 56 s. 8 x 2 GB, and a program with bursts, were not measured.
I meant to subtract spinning from user time as well. But with
sockets most of a spin is system time already, and the share that is not cannot be had cheaply. Not built.

**Failures** are the job's restores over the time in which it ran, so a week in a batch queue does not make the machines
look reliable. A drain or a resume counts as one too, which errs towards more snapshots.

**The cap on writes** uses the kernel's count for the busiest host, so it includes the copies that it takes for its peers.
My first version let the cap stretch the interval to nine minutes whatever happened. With a failure every five minutes,
that job would never commit again. The cap now yields at half the time between failures too, with the same warning.
