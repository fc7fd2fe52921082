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
