# B3600: Each read ahead asks a failing disk four times (fixed)

**Found by** the test of [B646](bug-646-borrowing-from-a-dead-disk.md), which failed once on a busy machine.

**How it showed.** A snapshot on two stores that could not be read made 208 reads, where the test allows 199. On a quieter machine it made 168 to 184.

**Cause.** Each read ahead was repeated like any other, although what fails there is read again when it is needed. The number of readers varies, so the sum could pass the limit.

**Fix.** A read ahead is tried once. The same snapshot now makes 129 to 146 reads.

**Test.** `a_store_that_cannot_be_read_is_not_asked_for_one_chunk_after_another`, unchanged.
