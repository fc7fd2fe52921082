# B660: An emulated machine of the NFS tests could not be reached

**How it showed.** CI failed once, on `a_client_that_was_cut_off_returns_after_the_end::version_3`, after 148 s and before cutline had
been started: "mount.nfs: No route to host", with nothing on any guest's console.

**Cause.** The test rig was wrong. Each guest's network card is a UDP socket, which QEMU bound to port 0 of 127.0.0.1 with `SO_REUSEADDR`.
Linux may give two such sockets one port (22 sets of four in 100,000), and one guest then gets the frames of both. With the ports forced
to be the same, the test fails with CI's very words, after 149 s. Whether CI's failure was this cannot be told from its log: the chance is small, and
fifty more boots of the old rig, under load, showed no failure of any kind.

A second fault of the rig could have the same effect. For a machine with one processor, QEMU 7.2 translates `mfence` into nothing and a locked
instruction into a plain one (`-d op` shows it), though its devices run in another thread. Virtio needs those barriers, and one lost wake-up silences a
queue for good. This was not reproduced, in 100,000 exchanges of packets.

**Fix.** Each guest binds to an address of its own, which is made of its number and its switch's port. The guests have room for a second processor
(`-smp 1,maxcpus=2`), with which QEMU keeps the barriers. A test that fails now says whether each QEMU was still running. The assertions, the
limits, the workloads and the faults are the same.

**Test.** `guests_that_are_given_one_port_reach_each_other`, in `make test-nfs`.

**Cost.** None to cutline.

**Found by** CI.
