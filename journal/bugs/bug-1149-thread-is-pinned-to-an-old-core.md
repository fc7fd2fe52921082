# B1149: A new OpenMP thread was pinned to a core that the rank no longer had (fixed)

**Found by** an independent review of the known bugs. The manual admitted it.

**How it showed.** A model with `OMP_PROC_BIND` was saved before its first parallel region, and resumed on other cores. Its second thread ran outside them. Under a cpuset the call fails, and the runtime ends the program.

**Cause.** The runtime learns its cores once, when it starts. Only the threads that existed at the cut were bound anew.

**Fix.** A rank remembers the sets of processors that it has had. If `sched_setaffinity` names a part of one, and the rank no longer has all of that part, it is translated as for a restored thread.

**Not chosen.** Showing the program its first numbers for ever. `sched_getcpu`, `/proc` and `/sys` would contradict them.

**Cost.** Such a call is made twice. A program that picks cores outside its rank's own cannot go back to those that the rank has left.

**Left.** If the old and new sets overlap in part, a number in both is taken as new, and two threads may share a core. No real cpuset was tried.

**Test.** `a_thread_that_is_first_pinned_after_a_move_runs_on_the_ranks_new_cores`.
