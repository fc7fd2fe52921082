# CRIU's tests, run under cutline

## Why
Our own tests check what we thought of. CRIU's `zdtm/static` suite has several hundred small programs, each of which sets up one piece of
kernel state, waits for a checkpoint and a restore, and checks it. cutline need not pass them, since few do anything that an MPI program
does. But none may come back changed without a word, and none may be refused late.

## How
The suite is that of CRIU 4.2, commit 2cf8f13. It was built and run outside this repository, which has none of its code. Its harness was changed
in three places: it does not fork or start a session, it logs a line when the test is ready, and it waits for a file instead of a signal.

We took the tests for the host's namespaces, without those that are marked `noauto` or `crfail`, those for control groups, network devices,
BPF and security modules, most IPv6 twins of the TCP tests, and four that need much memory. Of these 282, 230 pass in a plain run as an ordinary user.
Each of those ran as one rank, in private namespaces, and got one `cutline snapshot`, the loss of its node, and a restore. A test that failed was
repeated with no snapshot, and with a snapshot but no loss.

## Results

| | At 653b2d1 | At 720759b |
|---|---|---|
| Restored right | 70 | 85 |
| Refused at the call | 32 | 39 |
| Refused at the first snapshot | 0 | 50 |
| **Refused at the third snapshot, or at the restore** | 44 | **0** |
| No commit while its children live | 49, none named | 43, each named |
| **No commit, for another reason** | 5 | **0** |
| Told at the call that a feature is missing, as the table lists | 1 | 10 |
| **Killed by a snapshot** | 1 | **0** |
| Different after the restore, as [proc.md](../docs/proc.md) lists | 0 | 3 |
| **Different after the restore, and not listed** | 28 | **0** |

The three listed differences are all in what `/proc` shows: the process id in a lock's line (`file_locks01`), the login id (`loginuid`) and the
address of the vDSO's data (`vdso-proxy`). The missing features are kernel AIO, `kcmp`, `pidfd_getfd`, file leases (five tests), guard pages and a
second `rseq` area. Some of those ten were among the 28 before, so they were made loud and not made to work.

The suite found four things that our own [comparison of `/proc`](../tests/tests/process/process_state.rs) had not: holes next to data were filled, a
`memfd` could not be executed, `MAP_DROPPABLE` memory came back as ordinary memory, and a working directory in a dead process's part of `/proc`
held up every snapshot without being refused.

`tty00` failed in one of our runs before it was ready for its snapshot. It counts on getting the lowest free descriptor, and our guess is that one of cutline's
threads had that for the instant, which [files.md](../docs/reference/files.md) lists as a limit.
