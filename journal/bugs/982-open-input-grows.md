# B982: Redone work reads what was appended to an open input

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

## Several processes, and several machines
With no order between processes, an append passed for another process's write that a truncation had undone, or that was still to come. Receipts now have their times, and `receipts/timeline.rs` bounds the size at each moment.
Stopping at any truncation of a file with several writers needs no clock, but parallel NetCDF does just that when it overwrites a restart file.

On a file server a finding was dropped if another machine wrote the file too, since that one's receipts may lie in its cache. Each machine now sends its receipts and says so, and one with a finding waits for that and looks again.

## Three cases that were first filed as limits
An independent reader showed that they are none, and reproduced the first two.

**A mapped input is edited, read and put back.** Loads are not noted, and the hash is the same again. So a mapped input must keep its stamps. The agent checks the files that were mapped at the cut,
and a rank those that its lost work has mapped, whose notes are now synced. A later time of modification stops the run. So does a later time of change that neither a pin nor the job explains,
and so does the loss of the file if it has no pin. The test is `an_edit_under_a_mapping_stops_the_run_although_it_has_been_put_back`.

Going by the time of modification alone would have kept two older tests as they were, but misses `cp -p` and `mv`, the likeliest ways to put a file back. The price is a needless stop after somebody's `chmod` or `ln`, another job's pin among them (B1001).
For a library with several links only a write counts, since package managers link those under running jobs. Pinning privately mapped files was tried and dropped: a restore already stops if such a file has been replaced by other bytes.

The first version excused any file that the job had ever handled, and took a new directory for another disk. An independent check got wrong results from both. Now only a call since the cut excuses,
or a pin that a commit may have removed since, and the journal tells whether the disk is the same.

**A script appends within the job's mapping.** A mapping's receipt explained any size up to its end. A store never lengthens a file, so `Change::Mapped` explains none.

**Two seconds of clock skew were a guess.** Calls on one machine now go by its clock, with no allowance. Otherwise they go by the server's. It stamps each log of receipts between two readings of the
machine's clock, which bounds the difference, however large that is. The bound is one round trip and one tick wide, with drift, and is renewed after 16 s. A file system that keeps whole seconds has a tick of a second.
A lock around each truncation would have ordered only those. Trusting the machines' clocks would stop a job whose ranks hand a file on within their skew.

The test, `calls_on_a_file_server_have_their_order_however_the_clocks_differ`, needed two more changes. A write there never counted as over, since its bytes might lie in a cache. Now `Change::Sent` ends it at the close.
And any allowance let a call explain the size that it had itself found. No run has had clocks that really differ.

**Cost, counted and not timed.** One sync for each input that a process maps in an epoch. On a file server, one receipt for each close, and one `futimens` in 16 s for a process that writes.

## What is left
There are [the limits](../../docs/reference/limits.md#other-peoples-bytes-in-the-jobs-files). In `in_a_shared_folder` over a dozen logs of lost work stay, so each commit makes the check. It is not known what keeps them.
The waiting for receipts has no test of its own.

**A false stop that this brought.** Two mpi4py tests stopped at a library to which another test had made a hard link. The cut had fallen while that library was being loaded, and after the restore it counted as mapped data.
With links made and removed five times a second, 6 runs of 6 stopped. Our first mend covered only private mappings, and changed nothing: the restored rank reports a shared one. Why it does was not traced.
The agent now tells a library by its ELF header, and 6 of 6 pass.
