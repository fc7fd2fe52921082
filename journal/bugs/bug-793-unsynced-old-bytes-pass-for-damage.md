# B793: A power cut during a snapshot makes a sound journal pass for damaged

**How it showed.** The unchanged check of the promises, seed 83014. The power was cut just after a snapshot's cut. Every resume stopped with 65, saying that the undo journal was damaged or forged, and offered only `--fresh`.
A reproducer showed that a commit is lost in this way too.

**Cause.** The job makes a file, and overwrites some of it just after the next cut. Those old bytes are not synced yet, because only the open snapshot could need them.
The power cut takes them, and the note that the file is new. Before it changes anything, the rollback looks for bytes that may be somebody else's (B101). For that it compares the file with the
saved bytes, and takes their wrong checksum for damage, although it will only remove the file.

**Fix.** That comparison counts old bytes that it cannot read as different. A rollback that needs them still finds the damage, and stops.

**Test.** `old_bytes_that_a_power_cut_has_taken_are_missed_only_if_the_rollback_needs_them`, in `crates/node/files/tests/power_cuts`.

**Cost.** The rollback may keep a copy of such a file, as it does of any whose bytes may be somebody else's.

**Found by** the check of the promises.
