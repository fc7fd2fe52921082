# Scheduling CI

## The problem

`.ci/run` took 41 minutes on 32 cores at 6651ccef, and every landing waited for it. Its stages ran one after another. Most
of the 1,300 system tests reserved four of nextest's 32 slots, so that eight ran at once. Each test process also ran
`cargo build`, behind Cargo's lock, and each change relinked 74 test binaries.

## What a test needs

We ran each of 1,350 system tests under `time`, on a machine that was busy with other work.

| | All tests | One test, on average |
|---|---|---|
| Processor time | 10,800 s | 8 s |
| Bytes written | 478 GB | 350 MB |

On 32 cores that processor time is under six minutes. The disk wrote at most 750 MB/s, at which those bytes take eleven.
With sixteen jobs at once it read 850 MB/s and wrote 350, and the processors spent 60% of their time waiting for it.
So the disk is the limit. We had guessed that it would be the processors.

The bytes are snapshots, which the tests take every 300 ms. A test that runs slowly takes more of them, and so makes the
others slower still. A cheaper snapshot will therefore shorten CI more than any further scheduling.

## The options

| Option | What happened |
|---|---|
| One slot for every test, 24 at once | Beside seven builds, the load rose to 175 and 153 threads waited for the disk. Only 226 tests ended in eight minutes, and one ran out of time. We stopped that run. |
| Two slots for an ordinary job | Chosen. |
| Four slots for all long tests, and those first | They then met only each other, which was the worst company. Two of them run eight jobs each and filled the disk's queue. A test that waits for thousands of syncs on a loop device ran out of time at step 125 of 140, and another took 677 s. |
| The tests that wait for many syncs first, beside only the tests that start no job | Chosen. Those that run eight jobs take twelve slots, and come later. |
| Nine test binaries, grouped by subject | Chosen. We did not time it by itself. |
| `cargo build` once in a run | Chosen, by nextest's id of the run. We did not time it by itself. |
| Lints and the builds of earlier releases beside the main build | Chosen. Clippy needs a target directory of its own for that. |
| The script cases, the matrix and NFS side by side | Chosen. The matrix relinks the programs, so that step comes first, by itself. |
| Those three as tests of nextest | Not built. It would only fill the end of the main run, and the disk is the limit there. |
| Sandboxes in memory, or a release build | Rejected without a trial. The first makes syncs free, and the second has no fault points. |

No test was dropped, retried or given more time for this.

## What it gave

Very little so far. In a fresh clone the builds and lints took 6 minutes and the 2,382 tests took 25.4, the first five of
them beside other work. Run separately, the matrix's install took 1.6 minutes and the three stages of scripts 5.7. That adds
up to 39 minutes, against 41 for 146 fewer tests and two fewer builds of earlier releases. The tests alone took 20.5 minutes
at 6651ccef, eight at a time, so sixteen at a time may have gained nothing. The aim of 20 minutes needs snapshots that read
and write less.

Isolating `at_random::through_power_cuts` could hide that the product has become slower, and it has. We timed that test
alone on a quiet virtual machine with 32 EPYC cores and ext4, in debug builds, old and new in turn.

| Build | Warm-up | Three runs |
|---|---|---|
| 6651ccef | 104.5 s | 81.7, 79.3 and 80.5 s |
| With the seals and the other checks of files | 100.0 s | 97.7 s, [a failure](bugs/bug-2560-no-node-takes-a-copy-after-a-power-cut.md), and 98.5 s |

So it takes 22% longer. We have not found out how much of that each check costs.
