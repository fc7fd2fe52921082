# Proving a deadlock

**The problem.** A run in which one rank waited for a message that never came went on committing. With the default `--keep 1`, the second such commit had replaced the last good one, and a
restore hung again. cutline did notice the wait, but only by how long each rank had been in it, and only with a commit. That was good enough for a warning. It is not good enough
for a restore or a stop, since a long transfer looks the same, and it comes too late for the first cut after the hang.

## The options

| Option | Verdict |
|---|---|
| Each rank's waiting time, as before | A guess from a time. It is blind for the first second, in which a cut can replace the good commit. |
| A cut with no recorded bytes | A proof, but the bytes are known only once every image is written, and `--interval off` has no cuts. |
| A wave of probes from the coordinator | One more exchange that has to outlast a change of coordinator. |
| **Channel counts in the statuses and with the cut** | Chosen. Mattern's channel counting needs no common moment, so stale statuses are sound. The audit's tally already holds all channels in 32 bytes. |

The others were ruled out by reasoning, and not built. The cut is refused before its seal. Once the statuses prove the deadlock too, no further snapshot is opened.

## When a rank is blocked

It is in a blocking call, has nothing left to send, and has polled in vain 64 times since its last frame, completion, send or receive. By then the MPI has started all that it had queued.
A thread sleeps between the later of those polls, so a cut makes do with 16. An error there costs one snapshot, which is tried again. Markers do not count as activity, or each aborted
snapshot would make the ranks look busy for the next.

**Other threads.** The first design went by the thread level: below `MPI_THREAD_MULTIPLE`, no other thread may send. That is wrong for `MPI_Wait` on a nonblocking file request, which a thread
of the C library completes. And mpi4py always asks for the highest level, so nothing would be proved for it. So the keeper reads `/proc`: every other thread must be in a futex wait with no time limit, in two scans with no
context switch in between, or be one of those that `MPI_Init` started. Deadlocks with an idle OpenMP pool, and with mpi4py and NumPy, are proved in that way. Helper threads that slept, spun or sat in `poll` were not.

## The policy

- **One restore for the job.** Granting another after each commit would loop for ever on a deterministic deadlock, since the redone work can commit before it gets there.
- **An unproved wait keeps one older commit**, for as long as the counts stay the same. Keeping merely the previous one would lose it at the second cut. The archive keeps it too, or a time limit would end that protection.
- **That commit does not hold back `--settled` and `confirm`.** At first it did, like any kept commit. But a model that polls for a file, from a script that waits for settled output, would then hang because of us.
- **Nothing goes back to it by itself**, since the newer commit has been announced as saved.

Processor time still tells a loop of tests from work, but decides only about the warning and the older commit. A bare `MPI_Test` took 0.4 µs in a debug build on a loaded machine. One test took 19 s to name its stall. The first guess was the bound of 1 µs for a spin, but with 3 µs, which stays for its margin, it took 25 s.
The cause was an average over the whole time without a message, in which earlier work hid the later wait. Each look now judges only the time since the last.

The cost on the message path is one load and store for each frame, send, receive and completion. It has not been timed on a quiet machine.

## The exact rules

[The guide](../docs/guides/troubleshooting.md) has the common cases. These are the details and the rare cases that it leaves out.

| | Proved | Every rank waits, but one polls, as with `MPI_Test`, or has a thread at work |
|---|---|---|
| A snapshot | Aborted, unless it is the job's first. `cutline snapshot` fails. | Committed. The last commit from before the wait is kept too, on the nodes and in the archive, until a message moves. |
| After `--stall-timeout`, one minute by default | `job_stalled`, and one restore. | A warning, and the job goes on. If the ranks do nothing but poll, `job_stalled` too. |
| The next time, whenever that is | `job_stalled`, and exit code 65. The same command resumes the job. | The same. |
| A suspension | At once, on the last commit. | As usual. |

The messages name up to eight ranks for each MPI call, the rarest call first. `cutline status` shows a present stall and the last one, and the metrics are `cutline_stalled` and
`cutline_stalls_total`. With no commit, as under `--interval off`, the restore is from the beginning. To attach a debugger, give a long `--stall-timeout`.

Only `--from N` and `--step-back` go back to the older commit. It takes as much room as one more `--keep`, and does not keep files from being settled or confirmed. Once `confirm` or `--settled` has vouched for later work, `--from N` is refused with 65.
A commit that was cut after one rank had hung, and while another was still at work, leads into the same deadlock; only `--keep` and the archive have an earlier one then.
