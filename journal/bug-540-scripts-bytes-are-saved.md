# B540: A rollback took a script's edit for the snapshot's bytes

**How it showed.** It was found by reading. A script edits a file in place while it is being made again, and the job's next write goes to the header. The edit was noticed
([B3](bug-003-model-writes-into-converted-file.md)), but the restore built the file with the script's bytes at its start, and the job went on.

**Cause.** A write first saves the old bytes, and only then asked whether the file had been edited. The rollback laid those saved bytes over its good copy.

**Fix.** The check comes before any bytes are saved, too.

**Test.** `what_the_script_has_written_is_not_saved_as_the_snapshots_bytes`, in `crates/files/tests/scripts`.

**Left open.** An edit that begins between that check and the saving, some microseconds, is still saved.
