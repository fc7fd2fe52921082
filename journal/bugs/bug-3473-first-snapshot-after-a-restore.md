# B3473: After a restore, the first snapshot takes the square of the number of open outputs (open)

**Found by** the generator of programs with random state.

**How it showed.** With 750 mapped outputs it took over 76 s of processor time, against 3 s before the restore.

**Cause.** By reading: the check of each open file searches all records of the epoch.

**Fix.** None yet.

**Test.** None.
