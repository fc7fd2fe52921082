# B22: A restored rank read on in another version of an open file

**How it showed.** A model read its own finished history file back. A script converted the file after a snapshot, a node was lost, and
the restored rank read on in the new version: a sum of 100000 for 200000, and exit code 0. The same happened to an input that was replaced
while the images were being loaded, and to a young input that was replaced between the cut and its saving.

**The cause.** The record of open inputs left out every file that the block had ever written, as the journal's business; but the journal
only has what the job changes after the cut. The agent compared by name, and the rank opened by name minutes later. A young file that had
lost its name was dropped from the record.

**The fix.** One rule says what is an input: a rank has it open for reading, is not writing it, and the journal has no record of it since
the cut. All of those are pinned and hashed. The agent gives the ranks the identity of each file that it has looked at, and a rank that
finds another fails the restore, which is tried again.

**The tests,** in `replaced_inputs`: `a_finished_output_that_the_job_is_reading_back_is_read_on_whoever_converts_or_compresses_it`,
`an_open_input_that_is_replaced_between_its_check_and_the_ranks_waking_is_read_on_in_its_old_version` and
`an_input_that_is_younger_than_the_job_and_is_replaced_while_it_is_first_saved_is_never_read_in_its_new_version`.

**The cost.** `gzip` needs `-f` for an output that was open for reading at the last snapshot. A file that is replaced before it could be
pinned stops the run with 65, and is named.

**Found by** the review of the rollback beside other programs, at 493d1ef.
