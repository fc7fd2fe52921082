# Testing on a real NFS server

## The problem
Most small labs keep their output on NFS, and the rollback had only run on MooseFS. The worst thing that NFS does cannot be imitated
with processes: a client's *kernel* holds writes in its cache, tries again for ever, and sends them whenever the network returns. The
kernel that we develop on has no NFS client at all.

## What was chosen
Debian's own kernel in QEMU, by emulation, so that no device and no privilege is needed. The packages are unpacked and not installed,
because installing QEMU removed a newer `qemu-utils` in a dry run, and the NFS packages start services. A guest has no image of its
own: it sees the host's `/usr`, so it runs the very binaries and MPI that the other tests run. A switch in the test joins the guests,
and a cut is frames that it drops.

All timings here are rough, from a shared machine.

| Arrangement | First snapshot, 54 MB | One test |
|---|---|---|
| Three etcd members on the clients; a program that paces itself by polling every 20 ms | 38-74 s | 219-254 s |
| The same, on an emulated processor without AVX | no faster | 254 s |
| One etcd on the server; a program that waits for a cue before each step | 10-15 s | 50-100 s |

The first guess was that hashing and encrypting were slow under emulation, hence the second row. It was wrong. A client that had
nothing to do was 95% busy, two thirds of it in etcd: an emulated switch of context costs hundreds of microseconds, and heartbeats are
little else. The price of the last row is that these tests do not cover the etcd that cutline runs itself. Others do.

The server's lease is 30 s and not 90, to keep the tests short. Clients cache attributes for an hour and not a
minute (see below). Nothing else differs from the defaults.

## Making the tests able to fail
A stale write is seen only if nothing writes those bytes again afterwards. So the program writes each record twice, a step apart, and
then never again. With that, the client that returns after the end damaged a file on the old code on both versions, where earlier
trials by hand had seen it only on version 3.

The frozen client passed on the old code at first, by luck: the right bytes were still in the *new* client's cache, and reached the
server after the stale ones. The test now takes a snapshot before the thaw, which flushes them.

One test failed only once, in its quickest run. A spare had looked for the journal before there was one, remembered that it was
missing, and stopped the job with 65. In slower runs the client had forgotten by the time of the loss. With an hour's caching, no
run is slow enough for that.

## The pause of many ranks
Emulated machines cannot time a pause, and a test may not depend on the speed of its machine. So that test uses MooseFS behind a proxy
that delays every request by 50 ms, and counts round trips. On the old code four ranks paused for 1.8 s, which is 35 of them, and 64
ranks did not get their logs open in three minutes.

The new journal had no lock, and at first 64 ranks still committed nothing. Some rank was always in a file call that took over a second,
which aborted the snapshot, and each aborted epoch made the next one's calls slower. A rank now puts its cut off for up to 30 s while it
is in a file call. The pause also asked the server for the name of every open file; that is now asked just before it. The figures are
rough, in milliseconds, with 50 to a round trip:

| | Ranks on clients | Pause that cutline reports | Longest delay by the program's clock |
|---|---|---|---|
| The first design | 4 on 4 | 1,785 | 6,250 |
| | 64 on 4 | never started | |
| The second, with patience | 4 on 4 | 330 | 2,825 |
| | 64 on 4 | 713 | 5,000 |
| Names asked before the pause (34de6ce) | 4 on 4 | 161 | 3,267 |
| | 64 on 4 | 203 | **5,780** |
| | 16 on 2 | 157 | 3,554 |
| | 64 on 8 | 179 | 3,585 |

What is left of the reported pause is the wait for a file call that is under way. The program's delay is its first write after the cut,
which makes about 28 requests in a row. It does not grow with the number of clients. It does grow with the ranks on one client, whose
kernel makes them queue for a directory or an inode, and the test of that fails. Preparing each rank's file of notes in advance, and counting
pins without listing the journal, removed the two longest waits from a trace but did not measurably change the worst case. The cure is fewer
requests: an open log's record could be derived from that of the epoch before. With a usual round trip of 0.3 ms the delay would be
20 to 35 ms for each open file, which is a projection.

The same test found that a node which needed more than a quarter of a minute to remove the journal exited in the middle of that. It now finishes.

## The lease of version 4
A restore after a power cut took 3-5 s on version 3 and 30 s on version 4.2, which is the lease. Only the server can shorten that.
cutline cannot see what a call is waiting for, so a restore that takes more than five seconds says that it *may* be this, if the working
directory is on such a mount, and gives the lease that the kernel reports.

## How near the waits come to their limit

These are the seconds of `a_client_that_was_cut_off_returns_after_the_end::version_3`, whose waits may each take 420. The machine's load was 100 to 400, and all runs passed. The runs with one letter ran at the same time, on four cores.

| Run | Share of a core for each guest | First step | Snapshot | Five steps | Restore | The rest of the job | All |
|---|---|---|---|---|---|---|---|
| b41065e5 | about half | 23 | 43 | 23 | 101 | 243 | 477 |
| A, b41065e5 | about 0.4 | 48 | 149 | 183 | 75 | 279 | 793 |
| A, fewer probes | about 0.4 | 43 | 52 | 27 | 157 | 270 | 613 |
| B, b41065e5 | about 0.45 | 47 | 51 | 90 | 149 | 238 | 620 |
| B, fewer probes | about 0.45 | 47 | 50 | 27 | 125 | 228 | 531 |
| Fewer probes | four cores for the test alone | 22 | 27 | 14 | 82 | 183 | 361 |

The last wait covers 31 steps and the job's end, which takes about 50 s of it. A rank makes over 120 requests in a step that replaces files, and the emulated server answers about 150 in a second.

`perf` in the guests showed that the agents spent about a quarter of each client on measuring its link. An emulated link is always saturated, and a saturated link was probed with three peers in every second.
A real link of 10 Mbit/s would be kept as busy. So once a link has been slow for a minute, which is after the coordinator's verdict, the rest is ten times as long as the probes, and at most 20 s.
The probing threads then took 2 s in a minute or so, and no longer 7 to 11. The price is that the recovery of such a link is noticed up to 20 s later.

**No gain in the longest wait is shown.** In A and B the old build also lost its coordinator once without any fault, which cost it a further restore, and the new one did not. Two pairs are too few to call that the cause.
