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
| Different after the restore, as [proc.md](../docs/reference/proc.md) lists | 0 | 3 |
| **Different after the restore, and not listed** | 28 | **0** |

The three listed differences are all in what `/proc` shows: the process id in a lock's line (`file_locks01`), the login id (`loginuid`) and the
address of the vDSO's data (`vdso-proxy`). The missing features are kernel AIO, `kcmp`, `pidfd_getfd`, file leases (five tests), guard pages and a
second `rseq` area. Some of those ten were among the 28 before, so they were made loud and not made to work.

The suite found four things that our own [comparison of `/proc`](../tests/tests/process_state.rs) had not: holes next to data were filled, a
`memfd` could not be executed, `MAP_DROPPABLE` memory came back as ordinary memory, and a working directory in a dead process's part of `/proc`
held up every snapshot without being refused.

`tty00` failed in one of our runs before it was ready for its snapshot. It counts on getting the lowest free descriptor, and our guess is that one of cutline's
threads had that for the instant, which [files.md](../docs/reference/files.md) lists as a limit.

## Again, with process trees

The suite was that of CRIU 4.2.1, commit a0b39d2, adapted as above. Of 324 tests that were selected and built, 265 passed in a plain run. A snapshot had 25 s to commit or to name an obstacle.
DMTCP's tests, at commit 5163a3d, are endless loops with assertions of their own. We took the 69 that are one command and need no plugin, terminal or second machine, of which 67 lived for 3 s in a plain run.
Each got two snapshots and two losses. Their verdict is weak: alive 3 s after the second restore. Both suites ran once, on a debug build with the fix of [B1029](bugs/1029-program-closes-our-descriptor.md).

| | CRIU | DMTCP |
|---|---|---|
| Restored right | 117 | 51 |
| Refused at the call | 40 | 10 |
| Refused at the first snapshot | 54 | 0 |
| No commit, and a child is named with the cause | 26 | 6 |
| No commit, and the rank's own socket is named | 8 | 0 |
| Told at the call that a feature is missing | 11 | 0 |
| Ended with 137 for its own `pidfd_send_signal` (B996) | 2 | 0 |
| Different after the restore, in what `/proc` shows | 7 | 0 |
| **No commit and no reason, refused late, or different in any other way** | **0** | **0** |

Four of the seven are the process id in a lock's line (`file_locks01` to `04`), and two are `loginuid` and `vdso-proxy` as before. The seventh was new, and was not listed:
`FDSize`, the room in the kernel's table of descriptors, starts again (`fdsize`).
