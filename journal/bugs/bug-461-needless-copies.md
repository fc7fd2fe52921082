# B461: An ordinary loss kept copies of the job's own bytes, and warned of them

**How it showed.** With the fix of [B101](bug-101-others-bytes-in-an-open-file.md), and no other writer, a rollback put a piece into `set-aside/` for each file that had two new holes less than 64 KiB apart, and for
an open file that the job had touched two seconds after its last write. Nothing was lost, but a warning that is usually false is not read.

**The cause.** Doubtful parts that lie close together are joined into one piece, which is dropped if it has only zeros. The job's bytes between two holes made it count.
And `futimens` or `fallocate` moved the time of modification with no note, so it passed for another program's write.

**The fix.** Only the doubtful parts decide whether a piece is kept. A call that has moved the time of modification renews the time in the notes.

**The tests.** `nor_of_what_it_has_written_between_two_holes` and `nor_of_an_open_file_that_it_has_touched_well_after_its_last_write`, in `crates/node/files/tests/rollback.rs`.

**What it cost.** One `statx` for each change of a file's attributes.

**Found by:** not recorded.
