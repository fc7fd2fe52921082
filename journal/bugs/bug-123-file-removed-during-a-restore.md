# B123: A script that removed a file during a restore could end the run

**How it showed.** The check of the promises saw it twice, beside scripts that take files before they are settled. With seed 28248 a script removed a history file half a second into a restore that followed a power cut, and every try then stopped with 65. With seed 28229 one resume stopped with 65 and advised `--fresh`, but the next went on and ended right.

**Cause.** A removal at each step of a rollback gave both outcomes. The seeds themselves were not traced or run again.

- *For good.* A close replaces a file's pin by a copy, which a power cut can lose. Then nothing held the file until the rollback had got round to it.
- *Once.* A file that went after the rollback had found it, or had restored it on another file system than the journal's, was reported as gone for good. The next attempt made it again from its copy.

**Fix.** The rollback pins every file as soon as it has decided, before it changes any. A file that was there when an attempt looked, and then goes, only fails that attempt.

**Test.** `a_script_may_remove_a_file_at_any_step_of_a_rollback`, in `crates/node/undo/tests/interruptions.rs`.

**Cost.** One more link for each file that is rolled back.

**Before the rollback.** A power cut could also keep the removal of the pin and take the copy's bytes, and a script could then remove the file before the resume. Now `close` hands the copy to the disk first.
On ext4 and XFS that needs no commit of the file system's own journal. While a snapshot is being written, a file that was closed in the interval before too does not wait, since its earlier copy serves every commit.
That costs one wait for the disk for each older file that the job changes and closes, once in an interval. It was not timed. The case is `b123_file_is_removed_after_a_power_cut.py`, which now gives `--if-taken redo`, as any taken file needs.

**Found by** the check of the promises.
