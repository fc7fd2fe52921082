# B55: `MPI_Mrecv` taken by `dlsym` received nothing

**How it showed.** With a datatype that has gaps, it gave zeros where `mpirun` gives the message.

**Cause.** Our cure for Open MPI's matched receive replaced the exported function. Julia and `ctypes` take functions
from the library itself.

**Fix.** The cure now replaces the entries in Open MPI's own table, through which every caller goes. So do the new cures
for sends, communicators and windows.

**Test.** `a_matched_receive_may_be_taken_from_the_library_by_hand` in `mpis.rs`, for each MPI.

**Cost.** None.

**The rank's own window.** Such a caller also bypassed the poll of [B57](bug-057-own-window.md), and hung where that did. On Open MPI the flushes, the unlocks and `MPI_Win_sync` now poll
through each window's table too, which costs other callers a second poll. The test is `on_open_mpi_calls_that_are_taken_from_the_library_by_hand_serve_the_window_too`.

**Left open.** By reading, such a caller still hangs there on MPICH, which has no such table, and in a loop of `MPI_Rget`. It also
bypasses the refusals of `calls/guarded.rs`. With `MPI_Win_allocate_shared` Open MPI then ends the job with an error of its own. Mending these takes replacing `dlsym`, whose answer depends on its caller.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
