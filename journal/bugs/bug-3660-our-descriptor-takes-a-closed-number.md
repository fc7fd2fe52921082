# B3660: A descriptor of ours took a number that the program had just closed (fixed)

**Found by** independent testing of the fix of [B3620](bug-3620-fork-waits-for-the-seal.md).

**How it showed.** A rank with 1,100 open outputs reopened one in its place, by `close` and `dup2`. At a snapshot the job stopped with 2, since cutline was using that number.

**Cause.** Ours took the lowest free number above 1,002. The release does that a few times in each snapshot, and the fix of B3620 did it for each record that it syncs.

**Fix.** Ours begin above the highest number that the kernel has chosen for the program. A number that the program has chosen itself does not count, since it may go on to choose the next.

**Left.** If nothing is free above that, ours take the program's free numbers as before.

**Test.** `a_number_that_the_program_has_had_is_not_taken`.
