# B2032: Ranks stay on a host that reaches too few disks for their copies (the checker's mistake, fixed)

**Found by** the simulator, at 5ab0f8d0, in 3 of the 25,000 seeds from 3,000,500,000 on.

**How it showed.** The checker said that the job had the ledger and enough healthy machines, but did not move those ranks (P14).

**The traces,** as read by somebody who wrote neither the checker nor the coordinator. Each job has one block, whose commit has two copies, and the siege strikes just those two machines.

| Seed | The host, with one copy | The other copy |
|---|---|---|
| 3000511819 | n2 reaches only n0. | The disk of n0 hangs for good. |
| 3000513952 | n0 reaches only n1. | The disk of n1 hangs for good. |
| 3000516551 | n0 reaches nobody. | The disk of n1 moves 0.1 MB/s. |

No commit is archived. So no healthy machine can get the piece within the 600 s that the check allows. In the third story that is tried, from 73 s to 223 s, and the piece would need hours.
The ranks could leave their host only by giving the commit up, which is forbidden, or by waiting in a restore that cannot end. Staying is right, and the job warns that its last commit is old.

**The mistake.** The checker excuses a job if no healthy machine can get some piece, but it did so only while the job was halted or restoring. So it would have passed a coordinator that stopped these ranks for nothing.

**Fix.** The same excuse now also holds while a host reaches too few disks to commit. The piece must still be out of reach, by the real disks and links. A job on hosts that could commit has no excuse, as before,
and neither has one whose piece some healthy machine could fetch.

**Test.** `ranks_stay_on_a_walled_in_host_that_has_the_last_copy_in_reach`.
