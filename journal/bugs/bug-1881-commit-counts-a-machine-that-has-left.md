# B1881, B1882: Two faults in the handover of a machine that is shut down (fixed)

**Found by** the simulator's check of liveness, once each in 100,000 seeds. Neither was shown on real processes.

| Bug | Seed | How it showed | Cause | Fix |
|---|---|---|---|---|
| B1881 | 3000055352 | A snapshot committed with its second copy on a machine that exited in the same instant. | The machine was let go for the commit before, earlier in the same decision. | Its copies count towards no commit from then on. |
| B1882 | 3000083481 | The restore waited for a machine to reboot, and that waited for its last copy to be taken. | A restarted coordinator ordered no repair before it had placed the ranks. | It does so while it waits for machines, if one is leaving. |

**Cost.** Such a snapshot commits seconds later, once another machine has the copy.

**Tests.** Those seeds, in `tools/sim/tests/promises/seeds.rs`.
