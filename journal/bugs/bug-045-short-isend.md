# B45: After a restore a short `MPI_Isend` sent freed memory

**How it showed.** A Fortran model passed `sea(1,:)` to `MPI_Isend`. It was right under `mpirun`, and without a failure.
After one restore its sums were garbage, and it ended with 0.

**Cause.** The compiler frees its temporary when the call returns. MPI forbids that, but Open MPI copies a short message
at once. We only borrowed a message that could not leave at once, and after a restore there is no link yet.

**Fix.** A message of up to 64 KiB that has to wait is copied before the call returns. It still completes when it has
left, so flow control is unchanged.

**Test.** `a_short_send_has_copied_its_buffer_on_return_even_after_a_restore` in `mpis.rs`, for each MPI.

**Cost.** One allocation and one copy for each such message that has to wait. One that leaves at once costs nothing
more.

**A longer message** is read later, as it is in a plain run, so that program is wrong under `mpirun` too.

**Found by** the review of the ranks, at 493d1ef.
