# B846: A rank that waits outside MPI for another's `MPI_Put` waits for ever (open)

**How it shows.** With no failure, on Open MPI 4 and 5 and on MPICH: a rank watches a flag in its own window and makes no MPI call meanwhile. The flag never comes. In a plain run on one machine it does, though MPI does not promise that.

**Cause.** A window is served only by its rank's own polls. The keeper moves the bytes, but carries out no request. [B57](bug-057-own-window.md) cured only loops that call MPI.

**Fix.** None has been tried. The keeper could serve `osc/rdma`, but `osc/pt2pt` and MPICH need a thread inside the MPI. `MPI_Win_sync` in the loop avoids it.

**Test.** `b846_window_is_not_served_outside_mpi.py` among the known issues.

**Found by** an independent tester.
