# B1104: Going back to an input that is gone loses the newest commit too (partly fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The user deleted a forcing file that the newest commit had left behind. `--from` or `--step-back` gave that commit up, and then stopped with 65 at the missing file.

**Cause.** The notes of reads were compared only when a rank came to them, after the newer commits had gone. `--step-back` did not try the rollback either.

**Fix.** Both are part of the check of [B1103](bug-1103-going-back-to-a-damaged-snapshot.md). Each host goes through the notes between the two commits (`reads/rehearsal.rs`).
A file fails if the job has neither written nor moved it, the log has no copy of it, and neither its path nor a link in the journal has those bytes.
The reader of each piece also compares the inputs that were open at its cut, and fails at one that somebody else has edited in place. That costs reading such a file again if it has been touched.

**Taken files** were left out at first, because the rollback's search for them was thought to write down what it finds. Its first pass does not: it only completes the records of calls in which a
process has died, which a rollback to any snapshot does too. So that pass is now part of the check, for the shared journal (`rollback/going_back.rs`), unless the command has `--if-taken redo`.

The same check covers a link that the job has read, the source of a link or a rename, and an open input with no pin that is gone or replaced.

**Own disks.** Each host now looks for taken files in its own directories too. An open input is judged by the very function that the restore uses (`OpenInput::judge`), so a replacement
without a hash counts, and `--resume` excuses only an edit in place, as it does there. See also [B1990](bug-1990-refused-from-gives-up-commits.md).

**A block that is to move.** Its new host compares its own copy of each open input, unless the piece brings that file (`find_false_copy`). A false copy refuses the older commit, although another spare may have a true one.

An input without a hash is held against the inventory's, and with none at all it is refused, as in the restore. The host also gets the newest piece, and compares its copies of the inputs that the work in
between has read, renamed or removed.

**Left.** No piece records what a block has merely looked at or listed on its first machine. A spare that lacks such a file stops the redone work, with the older commit intact
(`open/b1104_spare_lacks_a_file_that_is_only_looked_at.py`). Refusing at every difference from the inventory was weighed and not built: a spare lacks all that earlier segments have left on the lost
node, so few steps back would pass. A host whose own copy of the piece turns out to be damaged, with no archive to read, compares nothing either.

**Test.** `from_is_refused_while_an_input_of_the_work_to_be_redone_is_gone`, `so_it_is_at_a_changed_link_or_source_and_at_an_open_input_with_no_pin`, and `tests/known-issues/fixed/b1104_going_back_gives_up_the_newest_commit.py`.
`fixed/b1104_going_back_stops_at_a_taken_file.py` has the taken file, and `so_it_is_at_what_has_been_changed_or_taken_on_a_machines_own_disk` one on an own disk.
