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

**The other calls.** Such a caller still hung there on MPICH, which has no such table, and bypassed the refusals of `calls/guarded.rs`. The library now exports `dlsym` (`mpi/src/by_hand.rs`), and gives
its own function wherever that goes on to the very one that was asked for. It only exchanges the handle and jumps to the loader, so `RTLD_NEXT` and `dlerror` are as before. Each lookup of such a call costs three more.
The tests are the two `b055` cases in `tests/known-issues/fixed`. One has a layer that looks up the real call behind its own, which must not be led back to itself.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
