# B2548: After a power cut, `--if-taken redo` keeps the start of a script's version of a log (fixed)

**Found by** independent testing of the cures that stops offer.

**How it shows.** A script overwrites a log in place, and the power is cut. The resume stops, and offers `--if-taken redo`. With that the rollback only cuts the log back, and the run ends with 0 and a log that begins with the script's bytes.

**Cause.** Near a power cut every file counts as the job's own, and the broken [seal](../seals.md) is asked only whether to stop. Without the power cut the script's version is set aside, and the log is rebuilt.

**Fix.** If a file's seal is broken after a power cut, its committed bytes are held against the journal's copy, and those of a log against the committed receipts too (`undo/src/rollback/check.rs`).
If either disagrees, the script's version is set aside and the file is rebuilt from the copy. Without a good copy the run stops with "was edited in place". A job that is alone breaks no seal, and so never comes here.

**Not taken.** Every broken seal could make the file foreign. But a colleague's line breaks the seal too, and would then lose the run whenever the power cut has taken the copy.

**Without a copy** from before the edit, nothing can undo it, or tell it from a `touch`. So `--if-taken redo` stops too and names the file, unless its size or time has changed since the last stop (`rollback/lasting_edits.rs`).
The user undoes the edit, or keeps it with `touch`. Making the file foreign was not taken, since that stop has no cure but `--exclude` or `--fresh`. A log that has only grown is exempt, as that is a colleague's line.
A file server keeps no seals, so there the audit of receipts and the watch on mapped files name the edited files.

**Logs that are edited and made longer.** Dropping that exemption stopped for such an edit, but also for a colleague's line. Two tests that demand that the redo goes on then failed:
`lines_that_another_writer_has_added_to_a_log_just_before_a_power_cut_…` and `a_private_mapping_shows_a_colleagues_line_…`. Exempting only logs whose committed bytes all have receipts failed both too.
Take a log that is older than the job, so that its start has no receipt and no copy. One program appends a line, and another changes the first byte and appends the same line. Both leave the same size, time, seal and journal, and the first run must go on.

**The rule now** is whether the job reads the log. If it does, any change counts as an edit, also a colleague's line, for which `--beside` is the cure. If it does not, an edit that stays is what `mpirun` leaves too.
 The second stop comes only for an edit that would stop a run without `--if-taken redo`. A file server hides some ([B1030](../seals.md#what-leaves-no-evidence)), and those stay, as they do under `mpirun`.

**Tests.** `redoing_after_a_power_cut_does_not_keep_a_scripts_start_of_a_log` and `redoing_after_a_power_cut_does_not_keep_a_scripts_edit_of_another_file`. The rest are `redoing_waits_until_an_edit_that_it_cannot_undo_has_been_undone_or_accepted` and `fixed/b2548_redo_keeps_an_edit_of_an_open_file.py`.
