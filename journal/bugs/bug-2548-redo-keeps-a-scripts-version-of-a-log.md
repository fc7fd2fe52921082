# B2548: After a power cut, `--if-taken redo` keeps the start of a script's version of a log (partly fixed)

**Found by** independent testing of the cures that stops offer.

**How it shows.** A script overwrites a log in place, and the power is cut. The resume stops, and offers `--if-taken redo`. With that the rollback only cuts the log back, and the run ends with 0 and a log that begins with the script's bytes.

**Cause.** Near a power cut every file counts as the job's own, and the broken [seal](../seals.md) is asked only whether to stop. Without the power cut the script's version is set aside, and the log is rebuilt.

**Fix.** If a file's seal is broken after a power cut, its committed bytes are held against the journal's copy, and those of a log against the committed receipts too (`undo/src/rollback/check.rs`).
If either disagrees, the script's version is set aside and the file is rebuilt from the copy. Without a good copy the run stops with "was edited in place". A job that is alone breaks no seal, and so never comes here.

**Not taken.** Every broken seal could make the file foreign. But a colleague's line breaks the seal too, and would then lose the run whenever the power cut has taken the copy.

**Without a copy** from before the edit, nothing can undo it, or tell it from a `touch`. So `--if-taken redo` stops too and names the file, unless its size or time has changed since the last stop (`rollback/lasting_edits.rs`).
The user undoes the edit, or keeps it with `touch`. Making the file foreign was not taken, since that stop has no cure but `--exclude` or `--fresh`. A log that has only grown is exempt, as that is a colleague's line.

**Left open.** A file server keeps no seals, so nothing shows the edit there (B1030). Nor does a run that has had `--if-taken redo` from its start, or a log whose editor has also made it longer. The edit then stays, as it does under `mpirun`.

**Tests.** `redoing_after_a_power_cut_does_not_keep_a_scripts_start_of_a_log` and `redoing_after_a_power_cut_does_not_keep_a_scripts_edit_of_another_file`. The rest are `redoing_waits_until_an_edit_that_it_cannot_undo_has_been_undone_or_accepted` and `fixed/b2548_redo_keeps_an_edit_of_an_open_file.py`.
