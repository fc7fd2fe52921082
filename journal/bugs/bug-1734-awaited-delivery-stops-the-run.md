# B1734: A delivery that the model waits for in a new directory stops the run

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** A stager delivers whenever the model's directory appears. After a loss it was slower, and the run stopped with 65.

**Cause.** The fix of [B1031](bug-1031-delivery-into-a-removed-directory.md) stopped at the first look that missed the file.

**Fix.** A name for which the lost work had looked in vain more than once is waited for again. A model that polls without waiting is then stopped only later, if its script does not deliver again.

**Cost.** That later stop can come after the commit that was needed has gone, which is what is left of B1031.

**Test.** `fixed/b1734_delivery_under_its_own_name_stops_the_run.py`.
