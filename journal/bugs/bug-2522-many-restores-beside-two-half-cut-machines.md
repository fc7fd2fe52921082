# B2522: Two machines that each reach half of the others cost many restores (open)

**Found by** the simulator, with the seed 3000702864, in one of 13,000 sieges from 3,000,700,000 on. The same run had one other failure, [B2521](bug-2521-hung-machine-leaves-with-the-last-copy.md), and none in 13,000 storms from 7,000,000 on.

**How it shows.** Two of seven machines each reach only two others, and a third is shut down. The job is restored nine times in about 90 s, where the check allows eight. No commit is lost. Whether it settles after that was not followed.

**Cause,** from reading that story. The two take turns as coordinator, and each new one knows nothing of the broken routes that the last had found. Both also hold pieces that their hosts cannot fetch.

**No fix has been tried.** The pairs that cannot reach each other could be kept in the record.

**Test.** `cutline-sim replay 3000702864`. No target runs it.
