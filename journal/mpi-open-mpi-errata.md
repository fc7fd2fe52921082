# Open MPI has other bugs over libfabric than in a plain run

**Problem.** A plain run of Open MPI uses its `ob1` layer. Over a tagged libfabric provider it uses `cm` and `mtl/ofi`,
which far fewer people run. Reading 4.1.4 and the later history of those files turned up these:

| Bug | Effect |
|---|---|
| A persistent send of a contiguous datatype forgets its offset; `MPI_Alltoallw` sends that way too | wrong data, silently |
| `MPI_Mrecv` never unpacks a datatype with gaps (in the source of 5.0.10 too) | wrong data, silently |
| `MPI_Bsend_init` sends the old bytes again when restarted | wrong data, silently |
| `MPI_Mrecv` does not acknowledge an `MPI_Ssend` | hang |
| A blocking send does not drive nonblocking collectives | hang |
| `MPI_Cancel` of a send reads fields that were never set | abort |

The test programs were then written to meet them, and the first runs did: one hung and one aborted in `MPI_Cancel`.

**Options.** Both were built. `ob1` can also run over libfabric, through `btl/ofi` with remote reads, and passed every
test program with no cure at all. But its fragments are fixed at 4 KiB, and anything longer takes more round trips.
One-way microseconds, two ranks on one busy machine, each figure the better of two runs:

| | 8 B | 1 KiB | 8 KiB | 15 KB | 64 KiB | 1 MiB |
|---|---|---|---|---|---|---|
| Plain, shared memory | 0.36 | 0.91 | 3.3 | 4.7 | 12.4 | 111 |
| `cm`, shared memory | 0.49 | 0.85 | 2.0 | 3.0 | 8.4 | 70 |
| `ob1`, shared memory | 0.79 | 1.17 | 4.6 | 7.3 | 12.9 | 83 |
| Plain, TCP | 4.3 | 4.7 | 7.1 | 8.8 | 27.8 | 144 |
| `cm`, TCP | 5.0 | 4.9 | 7.0 | 8.5 | 21.0 | 237 |
| `ob1`, TCP | 4.4 | 4.7 | 19.0 | 41.3 | 51.5 | 279 |

**Choice.** Real halos are 1 to 15 KB, where `ob1` is up to five times slower. So `cm` stays, five of the bugs are cured
in `crates/rank/mpi/src/errata/`, and `MPI_Bsend_init` is refused. The price is the bug that nobody has found yet.
Several were found later, from [B49](bugs/bug-049-sends-among-threads.md) on, and [`MPI_Bsend_init` now works](bugs/bug-053-bsend-init.md).

**Looking for that one.** The C tests of MPICH 4.0.2's suite that compile (point-to-point, collectives, one-sided,
communicators, datatypes, topologies, I/O, threads) were run over the channels, on up to 8 ranks and two nodes, with 25 s
each and no faults. Each failure was run again under the MPI's own launcher.

| | Pass | Fail in a plain run too | Fail only here |
|---|---|---|---|
| Open MPI 4.1.4 | 398 | 24 | 2: the `MPI_Bsend_init` refusal; a benchmark that ran out of time |
| Open MPI 5.0.11 | 428 | 28 | 7: see below |
| MPICH 5.0.2 | 459 | 10 | 0 |
| Intel MPI 2021.19 | 456 | 11 | 2: one ran out of time and passed when given more; one needed larger tags, which a setting now allows |

Of Open MPI 5's seven, two start from sessions, which need a PMIx server. Four ran out of time on a machine with a load
near 100, and passed with more time or fewer iterations. `rma/linked_list` ended once in an MPI error whose text was
lost, and then passed 30 times. That one is not explained.

mpi4py's own suite passes on Open MPI 4.1.4 (1,357 tests with threads serialized, 1,355 with `MPI_THREAD_MULTIPLE`), less
what is refused and one crash (docs/reference/mpi.md). One assertion had to go: it expects a short `MPI_Isend` to be complete before
any poll, which `ob1` happens to give and MPI does not promise. Of the 2,071 tests of mpi4py 4.1, MPICH fails one that asks about Fortran types, which its wheel lacks,
and Open MPI 5 fails those of `MPI_Comm_revoke` and `MPI_Intercomm_create_from_groups`.

**One more, found by a long run.** Eight times the MPI-IO test, with ten node kills, ended right but slowly, and its ranks
had grown to 245 MB against 14 MB in a plain run. Before 4.1.7 a finished `cm` send takes a reference to its datatype
where it should release one: 46 KB lost in each `MPI_File_read_at_all`. With that cured the ranks reach 43 MB.
heaptrack puts most of what is left, 2 KB a call here, in `mca_fcoll_vulcan_file_read_all`. Open MPI 5 loses it too. A plain
run on one machine does not, and why was not found.

**Windows: a wrong guess.** `osc/pt2pt` builds windows from messages, but will not run under `MPI_THREAD_MULTIPLE`,
mpi4py's default, and is gone from version 5. So remote reads, writes and atomics were added for `osc/rdma`, and it
seemed simplest to use that always. In 4.1.4 it failed 13 of the suite's tests: it livelocks on dynamic windows, and asks
`btl/ofi` for atomics that it lacks. Version 4 now gets `osc/pt2pt` unless it asks for threads. `btl/ofi` also sleeps for a
second when it closes, which made an empty job take 1.05 s, so that entry in its table is cleared.
