# B672: A spare's true copy stopped the run when a script removed or replaced it later

**How it showed.** A block lost its machine before the first commit, and began again on a spare with true copies of `../data`. Some commits later a script removed a month
that the model had read, or put a new version in place with its old time. The run stopped with 65: the file "is not the same on this one".

**The cause.** The fix of [B39](bug-039-spare-with-other-inputs.md) held the spare's files to the first machine's checksums at each snapshot, as they were by then, for the rest of the run.

**The fix.** The spare hashes each such directory when it is first read from, as the first machine did. A copy that agrees is settled, and the snapshots remember that.

**The test** is `nor_does_a_script_that_removes_one_after_the_ranks_have_read_it`, in `spares_inputs`.

**The cost.** A copy that is removed before it has been hashed still stops the run, since nothing can tell what it held.

**Found by:** not recorded.
