# B1640: A copy whose source was being written had a wrong receipt

**Found by** the rollback's random test, once [B1030](bug-1030-correction-in-place.md) held the lost work's receipts against its files.

**How it showed.** One rank copied a file with `copy_file_range` while another wrote to it. The rollback took the copy for edited.

**Cause.** The receipt is made from a read of the source before the call, and the kernel had copied other bytes. The checks of committed receipts had relied on those too.

**Fix.** The source is read again after the call. If its bytes or its time of change differ, the copy's bytes count as unknown.

**Cost.** One more read of what is copied, from the cache.

**Left open.** A thread that changes a buffer during another's `write` of it still makes a wrong receipt, and a loss then stops the run. That is a data race of the program's.

**Test.** `a_copy_whose_source_the_job_writes_meanwhile_is_no_such_change`.
