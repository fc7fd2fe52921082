# B1142: MPI's forms with large counts were not intercepted (fixed)

**Found by** independent testing of the rank. B1148 below was found by independent testing of the core.

**How it showed.** mpi4py always takes these forms. On MPICH 4.0, `MPI_Win_allocate_shared_c` was not refused, and gave wrong numbers with exit code 0. A deadlock in `MPI_Recv_c` was never proved.

**Cause.** The lists of calls were kept by hand, and only the one-sided ones had their twins.

**Fix.** `intercept!` exports a call's twin with the same body. A test compares our exports with MPICH's.

**What was in the way.** mpi4py finds our twin even if the MPI has none. So each twin falls back on the older call, and its lists of counts have to be copied into narrower ones (`calls/large_counts.rs`).
Hiding the twin by an indirect function was given up on paper: its resolver would run inside the loader, before our library is ready.

**Cost.** mpi4py on Open MPI 5 now has its lists narrowed by us and not by itself.

**B1371.** The first fix ended the job with 2 at a count of 2^31 or more, where mpi4py raises an error that a program may handle. An independent attack on the fix found that. The call now fails with `MPI_ERR_ARG`.

**Tests.** `every_blocking_collective_is_seen_and_every_twin_of_a_call_that_is`, `a_shared_window_with_large_counts_is_refused_too`, `a_form_with_large_counts_works_whether_or_not_the_mpi_has_it`, and a row of `a_deadlock_that_comes_again_stops_the_run_and_says_who_waits_for_whom`.

## B1148: a deadlock in collective I/O was committed, and never ended

The same lists lacked the collective calls on files, and most that make a window or a communicator. They have them now, and another row of that last test waits in `MPI_Win_create`.
The calls for sessions are left out, since mpi4py would take our export for a sign that the MPI has them. A deadlock in one of those is still only warned of.
