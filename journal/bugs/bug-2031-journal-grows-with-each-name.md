# B2031: The undo journal grows with each name that a job uses (open)

**Found by** `make soak`, at ca7f08d0.

**How it shows.** After 84 restores and 3,025 commits every check held but that of P17: "shared journal KiB throughout grew from 9276 to 12180".

**Cause.** A second run was sampled every 20 s. While no fault came, `lost/*/handled` grew by 40 KiB and `disk/new-names` by 20 KiB for each sample. The program keeps making restart files under new names, and deleting the old ones.
The logs of two early losses were still kept after 80 restores, each with such a list and a left-over draft of it. Why they stay has not been traced. No fix has been built.

**Test.** `make soak`, which is expected to fail at that check. It is unchanged.
