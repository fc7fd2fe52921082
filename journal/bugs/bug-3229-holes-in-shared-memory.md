# B3229, B3306: A snapshot filled the holes of shared anonymous memory (fixed)

**Found by** independent testing at the system's limits, and with programs written after public bug reports.

**How it showed.** A mapping of 500 MB with one page in use became real for good, and the rank was later killed for want of memory, in every life.

**Cause.** Reading a hole of shared memory gives it a page. The copy read every page, the clone read every page of the copy, and a restore wrote every page.

**Fix.** All three skip holes, which `mincore` shows. It also shows a page in swap as absent, so while any swap is in use those pages are read, and the blank ones are
punched out again. A restore frees its copy as it goes.

**Left.** While swap is in use, the time still grows with the mapping's whole size, and an old kernel may refuse to punch a fenced mapping.

**Test.** `holes_stay_holes_and_a_page_that_may_be_in_swap_is_read`, and `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
