# B3221: A rollback needs 500 bytes for each lost write (fixed but for lines that ranks append by turns)

**Found by** independent testing at the limits.

**How it showed.** After 1.6 million small writes under a limit of 600 MB, each agent that rolled back was killed, and so was that of the resume.

**Cause.** All receipts were parsed and kept, each became a piece in memory, and each write that had returned took an entry in a tree.

**Fix.** Only 16 MiB of an epoch's logs are kept, and the rest is streamed. A write's return is a flag in its piece. Beyond 16 MiB, a file's pieces lie in a mapped scratch file in `/var/tmp` (`spill.rs`), which the kernel can write out. Merging neighbouring receipts was rejected: on a file server a page can arrive with one write and without the next, which would then pass for an edit.

**Cost.** A large rollback reads its logs several times.

**Test.** `writes_that_have_returned_take_no_memory_of_their_own_and_one_that_has_failed_is_told_apart`.

**Scattered writes.** The sets of proved, written and unwritten ranges still took some tens of bytes for each write that touches no other. They are now worked out for one cell at a time, and never held whole.
Each file also had 16 MiB of its own before it spilled, so many files escaped that; now all share one budget. The tests are `writes_that_do_not_touch_each_other_are_judged_without_memory_for_each`
and `many_vectors_together_keep_little_on_the_heap`. A whole job with two million such writes took over 100 s on a busy machine, so none is among the tests.

**What is left.** Ranks that append to one log by turns write a note for each line, and a rollback holds all notes: an agent grew by 87 MB for 300,000 lines (`b3221_rollback_needs_memory_for_each_line.py`).
By reading, it also keeps a hash of about 40 bytes for each 4 KiB that it destroys.
