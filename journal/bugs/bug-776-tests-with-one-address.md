# B776: Two tests could give their daemons the same ports or addresses

**How it showed.** It was found by reading, and then forced. With one thread id, each in a namespace of its own, two tests of Slurm that began together both waited 180 s in vain for
idle nodes. When one began two seconds later, that one hung.

**Cause.** The test rig was wrong. Slurm's ports came from the thread's id modulo 1,000, and were only seen to be free, some time before the daemons bound them. Its
addresses were the same for two ids that differ in one bit, and every test's first step listens on the same port there. The port of sshd, and those of one test's etcd,
came from the kernel and were released again, on addresses where other tests ask for ports too.

**Fix.** A test claims its addresses and ports by binding an abstract socket, and keeps that until its processes have ended. That etcd has an address to itself. No assertion, limit or
fault has changed.

**Test.** `loopback::tests::two_that_begin_at_one_number_share_nothing_though_no_port_is_bound_yet`. The two tests with one id now both pass.

**Cost.** None to cutline.

**Found by** reading; who read it is not recorded.
