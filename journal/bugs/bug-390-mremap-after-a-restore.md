# B390: A mapping could not be grown after a restore

**How it showed.** `mremap` failed with `EFAULT` on a mapping of which a part had been inaccessible at the snapshot, such as
scratch memory that was left out, or a guard page. `realloc` copes with that; a program's own allocator may not.

**Cause.** Such a mapping is restored as several regions. Once each has pages of its own, the kernel never joins them again, and
`mremap` takes only what lies in one.

**Fix.** If the call fails so in a restored rank, and the pieces are private, anonymous and alike, the last is grown in place,
or else all are moved one by one.

**Test.** `a_mapping_that_was_restored_in_pieces_can_be_grown` in `process_habits.rs`.

**Cost.** None for a call that succeeds. A call with `MREMAP_FIXED` or `MREMAP_DONTUNMAP` is left to the kernel.

**Found by:** not recorded.
