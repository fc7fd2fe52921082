# B2831: On FUSE, redone work read a script's edit of its log too early

**Found by** the generated cases of `tests/generated/product.py --server`.
**How it showed.** The model appends to a log and reads it back, and a script edits its first bytes. After a loss the model read the edit two steps early, and ended with 0.
**Cause.** The log's stamps showed the edit, but on FUSE, BeeGFS and Ceph a time proves nothing by itself ([B480](bug-480-own-writes-pass-for-an-edit.md)). The receipts do not cover older bytes.
**Fix.** Each open for reading already leaves a hash, and a copy of a small file. If the stamps differ, the rollback now holds a log with one writer against those hashes, and the bytes
that the job has not written of any other file against the first copy (`is_edited_after_use` in `rollback/audit.rs`). That costs nothing while the job runs.
**What is left** belongs to [B1030](bug-1030-correction-in-place.md): on those file systems, older bytes of a file that is too large for that hash or copy, or that is read only through a descriptor from before the snapshot.
**Tests.** `fixed/b2831_edit_of_a_log_on_a_server_is_seen_early.py`, and `and_one_of_older_bytes_that_the_job_has_read` in `files/tests/taken/rests.rs`.
