# B1171: A rollback loses times before 1970 (fixed)

**Found by** independent testing of jobs that are alone with their files.

**How it showed.** A model stamps its restart file with its own date, in 1950. After a loss that file had the time 0, and the run ended with 0.

**Cause.** Records and snapshots held a time as unsigned nanoseconds, which reach from 1970 to 2554.

**Fix.** The time that is given back to a file is kept as the kernel has it, in the journal and in a snapshot of an own disk. It costs nothing.
Times that are only compared with a clock stay as they were. Letting those wrap round would have made an input of 1950 look newer than the cut.

**Left open.** The copy of an input that redone work gets, after somebody has replaced the original, still has such a time cut off.

**Test.** `a_time_before_1970_or_centuries_ahead_comes_back`.
