# B65: Rollback and restore wrote, changed modes and deleted through another user's links

**How it showed.** In a directory that a colleague could write to, one rollback let them overwrite a private file of the
user's, open up its mode, or delete 3,000 files in the user's home; a restored rank wrote through their link; and a
directory of theirs was adopted in the place of the user's.

**Cause.** Files were judged by identity, and then changed by path.

**Fix.** A rollback opens the directory or the file, compares its identity with the one that it judged, and acts through
the descriptor (`Tree::anchor`, `Inode::expect`). On a mismatch the attempt fails, and the next one judges again. New
files are made with `O_EXCL`, and lines that are set aside are as private as their log. A directory of another user's is
not adopted, and one that is made again gets its old mode, which its record now holds. Files that travel are placed in
the same way. A restored rank checks each descriptor that it opens, and its working directory: no link of another user's
on the way, and for what it writes, the owner that it had or the user.

**Test.** `a_rollback_changes_nothing_through_a_link_that_takes_a_name_at_any_of_its_steps`,
`lines_are_set_aside_in_a_new_file_that_is_as_private_as_their_log` and
`a_private_directory_that_has_been_moved_away_is_neither_made_again_in_public_nor_replaced_by_theirs` in
`crates/node/files/tests/other_users`; `a_restored_rank_writes_neither_through_a_colleagues_link_nor_into_their_file` and
`a_restored_rank_does_not_go_on_in_a_colleagues_directory` in `tests/tests/launch/security.rs`.

**Cost.** A few more system calls for each step of a rollback, and one for each open file in the pause. A job stops with
65 if a colleague's script has replaced one of its directories by a new one.

**Another of the user's own files.** A colleague renamed the user's `thesis` to the name of an open output, between the rollback and the
loading of the ranks. The rank wrote into it, and the job ended with 0. The watch of [B1](bug-001-archiver-takes-half-a-file.md) gives such a name back,
but it covered only files that the lost work had written. It now also covers each output that was open at the snapshot. The test is
`a_restored_rank_does_not_write_to_another_of_the_users_files_that_has_been_given_the_name`, with a rename and with a hard link.

**A log that was still unwritten.** A file that was open only for writing, and that the rank had not changed by the snapshot, had no record and no pin. The restored
rank took whichever of the user's files had the name. Such a file now counts as an output from the first cut at which it is open: it is pinned, given its name back, and
watched. What others append to it stays. An output with several names was not watched at all, and now is under the one by which it was opened. The tests are
`nor_if_the_name_is_that_of_a_log_that_it_has_not_written_to_yet` and `what_others_append_to_a_log_that_the_job_has_not_written_to_yet_stays`.

Comparing identities was looked at and given up: those of rebuilt files are forgotten after two restores, so a job that nobody had touched would stop.

**Found by** the review of security, at 493d1ef.
