# B2032: Ranks stay on a host that reaches too few disks for their copies (open)

**Found by** the simulator, at 5ab0f8d0, in 3 of the 25,000 seeds from 3,000,500,000 on.

**How it shows.** The job has the ledger and enough healthy machines, but does not move those ranks (P14). It has not been traced, or tried on earlier builds.

**Test.** `cutline-sim replay` with 3000511819, 3000513952 or 3000516551. No target runs those.
