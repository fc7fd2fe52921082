# B933: A second restore of one snapshot accepted a new disk's stale input

**How it showed.** Machines came back under their old names with new directories, whose input differed. The run stopped with 65, and the same command then read that input and ended with 0. So did a single command, if a rank was killed before the input had been opened.

**Cause.** A restore doubts the inputs if it has had to bring the block's files from the piece. The next found those in place, and the doubts had only been in memory.

**Fix.** The journal notes durably that the block's files of that snapshot have come from the piece, and every restore of it then doubts the inputs.

**Test.** `a_new_disks_stale_copy_stops_the_run_every_time_until_it_is_mended`, in `spares_inputs`.

**Cost.** One more note and sync when a block comes to a disk. A second restore compares the inputs again.

**Found by** an independent tester who attacked the fix of B682.
