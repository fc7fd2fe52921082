# B31: Piped input was doubled on a resume, and a changed one was ignored

**How it showed.** `producer | cutline run` was suspended halfway and run again. The program summed 150 numbers for 100. With
`echo 60 |` and then `echo 30 |` it went on with 60. Both ended with 0.

**The cause.** A pipe was appended to the old spool, and was not read at all if the old spool had ended.

**The fix.** Each command spools its own input from the beginning. The snapshot has the hash of what rank 0 had read, and whether that
was all. A restore compares the spool with that before any rank runs. Comparing the new pipe with the old spool was the first idea, but a
later allocation has no old spool, and neither has a spare. Input that had been read to its end need not be given again.

**The tests,** in `changed_inputs`: `a_pipe_that_begins_again_is_read_on_where_the_rank_was` and
`changed_piped_input_is_named_also_in_a_later_allocation_and_need_not_be_given_again`.

**The cost.** A restore waits for the producer to get as far as it was, and stops with 2 after 20 s of silence.

**On a cluster** every command has its own standard input, and a rank 0 that moved before it had read any got the new machine's. So the snapshot
also has the hash of what was waiting unread, and before the first commit the ledger has it. A restored rank is given nothing until the spool agrees. If it does not,
the rank gets one byte, and the run stops with 65 when that byte leaves the pipe. Refusing at once would stop the many programs that never read their
input. The tests are the two `other_standard_input_` ones in `spares_inputs`.

**Input that was still to come.** The snapshot and the ledger also note whether the first machine's input was a pipe or a terminal that had not ended. A spare that has only a file or
`/dev/null`, with nothing beyond the part that is known, then counts as having other input. The test is `a_spare_without_standard_input_stops_a_run_whose_input_was_still_to_come`.

**The rest,** input that came after the last snapshot or lay more than 16 MiB ahead, was closed by the rule in [the-same-is-proved.md](../the-same-is-proved.md).

**Found by** the review of hangs, at 493d1ef.
