# B1104: Going back to an input that is gone loses the newest commit too (fixed for files that are read)

**Found by** independent testing of the operator's tools.

**How it showed.** The user deleted a forcing file that the newest commit had left behind. `--from` or `--step-back` gave that commit up, and then stopped with 65 at the missing file.

**Cause.** The notes of reads were compared only when a rank came to them, after the newer commits had gone. `--step-back` did not try the rollback either.

**Fix.** Both are part of the check of [B1103](bug-1103-going-back-to-a-damaged-snapshot.md). Each host goes through the notes between the two commits (`reads/rehearsal.rs`).
A file fails if the job has neither written nor moved it, the log has no copy of it, and neither its path nor a link in the journal has those bytes.
The reader of each piece also compares the inputs that were open at its cut, and fails at one that somebody else has edited in place. That costs reading such a file again if it has been touched.

**Tried.** The rollback's search for files that a script has taken was to be part of the check, but it writes down what it finds.

**Left.** These still stop the run only after it has gone back: a taken file, which `--if-taken redo` gets past; a changed link or source of a rename;
and an input that was open at the older cut, could not be linked, and is gone. The check errs towards going back, since its only cure for a wrong refusal would be `--exclude`.

**Test.** `from_is_refused_while_an_input_of_the_work_to_be_redone_is_gone`, and `tests/known-issues/fixed/b1104_going_back_gives_up_the_newest_commit.py`.
