# B1106, B1109, B1110: What has been purged still counts as saved (fixed)

**Found by** independent testing of the operator's tools, and of what is called saved.

**How it showed.** A job resumed from its nodes' copies beside an emptied archive, and `status` and the new note offered snapshots that had no piece there (B1106).
A runtime counted as archived while only its manifest was left, so the job could not be resumed after an upgrade (B1109).
`verify` said "all is well" of a job whose undo records were purged, and "it cannot be restored" of one whose archive had every piece (B1110).

**Cause.** The ledger's memory of the archive was never compared with it. The other checks asked only whether a directory or a manifest exists.

**Fix.**
- Before each copy, a courier looks for its blocks' files of every snapshot that the ledger has for archived. A new coordinator orders that even with nothing to write, and a
  suspension waits for it. What is gone is struck from the record, with a warning, and the newest commit is archived again at once.
- Only a missing file, a short one or a bad index counts as gone. An error of the file server fails the order, and gives nothing up.
- Nothing is struck while some piece of the newest commit is on no node, so a damaged archive that is all the job has is left as it is.
- The courier of block 0 reads the whole runtime with each order, and replaces it unless it is intact.
- `verify` reads the archive's runtime, rehearses the rollback as `--from` does, and turns to the archive for a piece that no node has.

**Left as it is.** A flipped bit in an older snapshot shows only when that is read. The newest is read back with each copy. A purge shows at the next copy or resume, not at once.

**Cost.** With each copy, a read of each kept index and a `stat` of each pack, and one read of the runtime. A suspension that comes before the first copy of a run waits for one round of that.

**Tests.** `what_is_purged_from_an_archive_is_written_again_and_verify_agrees_with_a_resume`. In the simulator,
`a_resumed_job_archives_again_what_was_purged_while_it_was_suspended` and `an_older_snapshot_that_is_purged_is_no_longer_offered`.
