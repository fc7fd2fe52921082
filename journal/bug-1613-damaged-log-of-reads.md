# B1613: A damaged log of reads passes for a shorter one (partly fixed)

**Who found it.** Independent testing that damaged each kind of file in the journal.

**How it showed.** A bit flipped in a rank's log of reads, or the log was emptied. After a loss the redone work read the next input, and returned 0.

**Cause.** An entry that did not decode was skipped as if a failure had torn it.

**Fix.** A killed process or a full disk tears a write only at the end of a block. Any other bytes that are no entry stop the rollback. So does an empty log, whose witness is now made after its first write.

**What failed on the way.** Two tests of the rollback stopped. To get a rank 1 they started rank 0 a second time, which wrote over the first one's log. They now start only rank 1.

**Left open.** A journal on a file server, and one that has had a power cut, since either may lack any part. Damage to an entry's count, to one that ends just at a block's end, and entries that are cut off or zeroed whole.

**Cost, not timed.** A rollback reads each log of the lost work once.

**Test.** `fixed/b1613_damaged_log_of_reads_passes_for_short.py`.
