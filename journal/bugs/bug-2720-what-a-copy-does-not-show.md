# B2720: Damage in a copied run goes unnoticed (fixed)

**Found by** reading the [design](../moved-runs.md), and later shown with one byte of 300 MiB.

**Cause.** Output beyond 256 MiB was known by its size and time, unread inputs only by their size, and closed files got new inode numbers.

**Fix.** Output without a checksum is compared with the original, or needs `--resume`. An input that has its old size and time must have its old checksum, and the old numbers are shown. Unread inputs beyond 256 MiB still have no checksum.

**Test.** `output_without_a_checksum_passes_only_as_itself_or_beside_its_original` in `agent/moving/checking.rs`, and `a_copy_that_is_not_whole_is_refused_by_name_and_nothing_is_changed` in `tests/tests/lifecycle/moving.rs`.
