# B961: An input that is delivered to a replaced disk stops the job at a second restore (open)

**How it showed.** A job resumed on a new disk, and a script then delivered an input there. A rank died before the next snapshot, and the run stopped with 65.

**Cause.** The fix of [B933](933-second-restore-forgets-its-doubts.md) brought it, and is kept, since that bug gave a wrong result. The second restore compares the disk as it is now with the snapshot's inventory, which lacks that file.

**Left open.** The first restore's doubts would have to be stored. That was not built. The case is `b961_second_restore_doubts_a_delivered_input.py`.

**Found by** an independent tester who attacked the fix of B933.
