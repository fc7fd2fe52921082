# B3252: After `scontrol suspend`, healthy nodes leave (fixed)

**Found by** independent testing of a climate lab's batch jobs.

**How it showed.** After 70 s of suspension the nodes left with 69.

**Cause.** The time in which they stood still counted against `--wait`.

**Fix.** A gap in a node's own rounds no longer counts, nor does a stall of the coordinator against its waits for machines, for a signal's note or for a program that cannot be saved. Leases count real time as before.

**Test.** `a_node_that_stands_still_does_not_wait`.
