# B2720: Damage in a copied run goes unnoticed (fixed)

**Found by** reading the [design](../moved-runs.md), and later shown with one byte of 300 MiB.

**Cause.** Output beyond 256 MiB was known by its size and time, unread inputs only by their size, and closed files got new inode numbers.

**Fix.** A file without a checksum, be it output or an unread input, is compared with the original, or needs `--resume`. An input that has its old size and time must have its old checksum, and the old numbers are shown. A time that has only lost its fraction of a second, as in `tar`, counts as the old one.

**What no check can find.** An unread input with a new time may be the user's edit, which an ensemble needs. Damage by a tool that gives new times leaves the same bytes and times as such an edit.

**Test.** `output_without_a_checksum_passes_only_as_itself_or_beside_its_original` and `so_does_an_input_that_the_job_has_not_read_yet` in `agent/moving/checking.rs`, and `a_copy_that_is_not_whole_is_refused_by_name_and_nothing_is_changed` in `tests/tests/lifecycle/moving.rs`.
