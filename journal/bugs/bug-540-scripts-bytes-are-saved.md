# B540: A rollback took a script's edit for the snapshot's bytes

**How it showed.** It was found by reading. A script edits a file in place while it is being made again, and the job's next write goes to the header. The edit was noticed
([B3](bug-003-model-writes-into-converted-file.md)), but the restore built the file with the script's bytes at its start, and the job went on.

**Cause.** A write first saves the old bytes, and only then asked whether the file had been edited. The rollback laid those saved bytes over its good copy.

**Fix.** The check comes before any bytes are saved, too.

**Test.** `what_the_script_has_written_is_not_saved_as_the_snapshots_bytes`, in `crates/node/files/tests/scripts`.

**Again.** An edit that began between that check and the reading, some microseconds, was still saved. The check now comes after the reading, and before anything is recorded. A write stamps a
file before it changes any byte, so the check sees every edit that the reading has met. The file's size is checked in the same way, which has no test of its own.
`a_scripts_edit_is_never_recorded_as_the_snapshots_whenever_it_comes`, in `crates/node/undo/src/watch/tests.rs`, makes the edit at each of the recorder's steps in turn. The edits that no check
sees at all are those of B3.

**Found by** reading; who read it is not recorded.
