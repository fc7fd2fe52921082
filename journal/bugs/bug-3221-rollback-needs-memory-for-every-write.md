# B3221: A rollback needs 500 bytes for each lost write (fixed for writes that follow one another)

**Found by** independent testing at the limits.

**How it showed.** After 1.6 million small writes under a limit of 600 MB, each agent that rolled back was killed, and so was that of the resume.

**Cause.** All receipts were parsed and kept, each became a piece in memory, and each write that had returned took an entry in a tree.

**Fix.** Only 16 MiB of an epoch's logs are kept, and the rest is streamed. A write's return is a flag in its piece. Beyond 16 MiB, a file's pieces lie in a mapped scratch file in `/var/tmp` (`spill.rs`), which the kernel can write out. Merging neighbouring receipts was rejected: on a file server a page can arrive with one write and without the next, which would then pass for an edit. The sets of ranges still take some tens of bytes for each write that does not touch another.

**Cost.** A large rollback reads its logs several times.

**Test.** `writes_that_have_returned_take_no_memory_of_their_own_and_one_that_has_failed_is_told_apart`.
