# B960: On MPICH 4.0 a long fetch of pairs lost its end again

**How it showed.** With no failure, 11,467 of 20,000 pairs did not arrive, and the job ended with 0.

**Cause.** The fix of [B940](bug-940-long-put-of-structures-on-mpich.md) replaced B906's refusal, and did nothing where `MPIX_Type_iov` is missing.

**Fix.** There, a transfer of over 16,000 bytes of structures with gaps is refused with 2.

**Test.** `an_mpich_that_is_too_old_for_that_cure_is_refused_them`, in `mpis`. The set-up installs MPICH 4.0 for it.

**Cost.** On MPICH 4.0 that also refuses some transfers that would have arrived.

**Found by** an independent tester who attacked the fix of B940.
