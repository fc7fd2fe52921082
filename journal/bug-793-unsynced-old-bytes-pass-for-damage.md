# B793: A power cut during a snapshot makes a sound journal pass for damaged (open)

**How it showed.** The unchanged check of the promises, seed 83014. The power was cut just after a snapshot's cut. Every resume stopped with 65, saying that the undo journal was damaged or forged, and offered only `--fresh`.
The case shows that a commit is lost in this way too.

**The cause,** from reading the code. The job makes a file, and overwrites some of it just after the next cut. Those old bytes are not synced yet, because only the open snapshot could need them.
The power cut takes them, and the note that the file is new. Before it changes anything, the rollback looks for bytes that may be somebody else's (B101). For that it compares the file with the
saved bytes, and takes their wrong checksum for damage, although it will only remove the file.

**Left open.** The last check found it, and no fix has been built. That comparison could count bytes that it cannot read as different. The case is `b793_unsynced_old_bytes_pass_for_damage.py`.
