# B982: Redone work reads what was appended to an open input (partly fixed)

**How it showed.** A model keeps an input open, and at each step takes all that is there, by reading to the end, `fstat` or `SEEK_END`.
A script appends record 3 once it has seen step 2. That step is lost and redone. The output is `1 3 3` for `1 2 3`, with exit code 0.

**Cause.** A restore proves that the bytes which the file had at the snapshot are unchanged. It says nothing about where the file ended
for each of the lost work's reads, since reads through an open descriptor are not noted.

**Fix.** Each read that comes out short, and each question about the size, is a numbered *sighting* of the end, with a note. Until redone work has repeated a sighting, it finds the file
as long as it was then. The reads before it were within that length, so they agree too. A call that cannot be shortened stops the run. The notes are not synced, so after a gap in the log any growth stops it.
The tests are `a_record_that_is_appended_in_answer_to_a_lost_step_is_not_seen_early` and the two after it, in `redone_uses`.

**Options not taken.** Stopping at any growth needs no notes, but ends runs whose forcing grows far ahead of the model, and a buffered read of one line already reaches the end.
Cutting reads short at the snapshot's length, without notes, hides bytes that the lost work had rightly seen. Stopping only where redone work meets the end misses a model that takes one record if there is one.

**Cost, counted and not timed.** Each sighting takes one write to the rank's log, four to six other calls, and no sync. A full read takes none, unless work is being redone.

**What went wrong on the way.** A read far beyond the end was noted with its offset as the size, and the next sighting was chosen by size. That skipped sightings.

**A file that grew and was then replaced.** The redone open got a copy of the first version, and met its end early. The end of a copy may now be met only as often as the lost work had met that very end.
Any other file that is shorter than at its sighting stops the run too (`an_input_that_has_grown_while_open_and_has_then_been_replaced_stops_the_run`).

**Mappings, and `/proc/self/fd/N`,** showed the new bytes too. Both now stop the run (`and_one_that_a_mapping_or_a_descriptors_path_would_show`).

## A file that the job writes too
Its sizes cannot be replayed, since ranks come in any order. A rollback either keeps a script's record, which is then seen early, or sets it aside, so that it is never seen. So under `--if-taken stop` the run stops.

**The proof is a size.** Each receipt has the size that its call has found. A process's own calls give a bound on the size. One above that bound must be a size that another process's call can have left, and so must the
size at the end, and the greatest that a read has seen. No order between processes is needed, and no byte is read. The rollback makes that check for each file that the lost work has written and read. It lists them
with their sizes, and the agent checks them before each commit and at the end, for as long as work is being redone. Where receipts may be lost, only the rollback's verdicts count.
The tests are `so_does_a_record_that_is_appended_to_a_file_which_the_job_writes_too` and the four after it, and those in `receipts::sizes`.

**What failed.** Commits 49aa2154 and 5774f1da looked for bytes without a receipt, and stopped `files_at_random`, with no script there. Both were mended by guesses from reading the code, and went on stopping it.
A line for each stop, with its rule and its bytes, showed the cause in one run of six jobs. The unexplained bytes lay next to an append, in ranges such as 4011..4096 and 7354..8192. The check took its ranges from `Account::written`,
which leaves out an append's whole share of a cell if any of it is unknown, as under a mapping or after a failed call. That is right for what the job has surely written, and wrong for what it may have.
The guess that machines which share a disk unawares have a journal each was wrong too. They meet in one, so own disks are now checked like others.

The check by sizes first gave false stops too. `RWF_APPEND` through a descriptor without `O_APPEND` had its receipt at the call's offset, and not at the end. And a process's first size was not
explained by its own earlier `splice`. Each stop now leaves its grounds in the journal, as `incarnation.N/lengthened.FILE`.

Bytes without a receipt would also have missed a record that the job overwrites or cuts off, and one that comes before its first write.
Counting every open with `O_RDWR` as a read stopped three tests of shared logs, so such an open counts only from its first read.

The check goes on for as long as a log of lost work is kept, or a file is being made again. Keeping each log until all its sightings of written files were redone kept a dozen for ever in `files_at_random`,
probably since sightings are counted by a name that the job changes. So those of renamed or deleted files no longer keep it.

**Option not taken.** Comparing what redone work reads with what the lost work read needs no receipts. But it stops ranks that race at one file, and a model that reads back its own timings.

## A first version that is put back
A script that appended record 2, found it in the model's output and then truncated the input got `1` for `2`, with exit code 0. Nothing was noted of a read that did not meet the end.

Now a read that finds its file changed notes a *span*: the new bytes, with their hash. A size alone would miss a record that has given way to another. A restored or reopened file must have all its spans, and is watched from then on.
The first span of a grown file in each epoch is synced. The test is `an_input_that_loses_a_record_again_which_the_lost_work_has_read_stops_the_run`.

**Cost, counted and not timed.** Each read takes one `statx` more. One that finds growth reads and hashes the new bytes, up to 16 MiB for a file in an epoch, and writes a note. Each truncation takes one more receipt.
While work is being redone on a file server, each node reads all receipts and logs of reads at each snapshot.

## What is left
[receipts.md](../docs/receipts.md#who-has-lengthened-it) lists the appends that the job's own calls could explain, and [replaced-inputs.md](../docs/replaced-inputs.md#limits) the reads that leave no span. These come from reading the code, and none has been reproduced.
Most could be closed at a price: a sync before each write, or one order for all of the job's calls on a file. The rules for file servers have not been run on one.

**Not yet checked.** On commit 0fc678d0 the six tests of `files_at_random`, all of `rollback` and the seven new ones of `redone_uses` have passed. The seeds 200 to 203, `files` and the other tests of redone work have not had a whole run on it,
and the unit tests of `receipts::sizes` have had none. The new tests have not been run without the fix. In `in_a_shared_folder` over a dozen logs of lost work still stay, so each commit makes the check. It is not known what keeps them.

**Found on the way, and not mended.** Lost work renames a directory away and back, and lists it. Redone work leaves out those renames, and somebody exchanges the directory. The listing is then of the new one, with exit code 0.
`nor_is_another_link_or_directory_at_a_name_that_the_job_has_moved` has failed once in this way, probably because its notes had reached the disk. No file is read in that case.
