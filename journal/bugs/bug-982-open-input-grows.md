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

**Still open: a file that the job writes too.** Its sizes cannot be replayed, since ranks come in any order. A rollback either keeps a script's record, which is then seen early, or sets it aside, so that it is never seen.
Commit 49aa2154 stopped at bytes beyond the size at the cut that no receipt accounts for, and has a test. It was taken out for false stops in `files_at_random`, with no script there. The first went when the check began
at the cut's size and not at the least size seen. The second, on a disk that machines share unawares, went when such disks were left out. The third came in `through_power_cuts`, and its cause has not been found.

Commit 5774f1da went by the rollback's verdicts, which alone miss two cases: a file that is open without `O_APPEND`, and an append that comes after the rollback. For those it used receipts, in the rollback and before each commit.
It stopped the reproducers, and has tests, but gave two false stops in `in_a_shared_folder`. The first came before a commit. That check could begin before bytes whose receipts had been removed: at a size that older lost work
had seen, or in a file that had been under another name meanwhile. With both mended, the second came in a rollback, and its cause has not been found. The verdicts have not been tried without the receipts.

**A first version that is put back.** Nothing was noted of a read that gets new bytes without meeting the end. That looks like a plain run which is paused until the first version is back, but it is none
if the script puts it back *because* it has seen the record used. A script that appends record 2, finds it in the model's output and then truncates the input gets `1` for `2`, with exit code 0.
It takes no file, so the rules on taken output do not apply. Afterwards the input looks merely touched. Independent testing of the known bugs found the same with an edit in place, also under a mapping.

Now a read that gets bytes which its open or the snapshot does not prove notes their *span*, with a hash (`input_replay/spans.rs`). A file that is restored or opened again must have all its spans, or the run stops.
Only what is read is hashed, in pieces of 256 KiB. Hashing all new bytes, as a fix that never shipped did, needs a budget, and a stop beyond it. A file that was mapped as data must keep its time of modification.
The tests are `an_open_input_that_no_longer_has_the_bytes_that_were_read_stops_the_run` and the one after it.

That costs one `statx` for each read of a file that the job does not write, and one note for each mapping, counted and not timed. Bytes that are read from a changed file, or through a descriptor that was inherited across `exec`, are read twice and hashed.
A `touch` of mapped data now stops the next restore, since it looks just like an edit that was put back. `cp -p` under a mapping is still missed.

**After a power cut** the last spans could be missing, since they were synced in the background. The first span of each new version is now synced before the read returns, which costs one sync for each change of an open input
that the rank meets (`fixed/b982_power_cut_takes_the_note_of_a_span.py`). A later span of the same version of a file over 256 KiB can still be lost.

**A third attempt is in the history, and is not applied:** `git diff 41042bc2 16019166`. Receipts carry the size that each call found, and a read notes new bytes with their hash. Both cases then stop.
The earlier false stops came from `Account::written`, which drops an append's share of a cell that overlaps an unknown range. It also mends the receipt of `RWF_APPEND`, which has a wrong offset, and may be the cause of B985.
It has passed `files_at_random` and the rollback's tests, but not the other tests of files and inputs. Two jobs kept many logs of lost work under it, for a reason that was not traced. Its own version of this page names four gaps.

**A mapped input that gets its old time again** now stops the run, by [the comparison of versions](../versions-of-inputs.md): its time of change has moved, and nothing accounts for that. This holds for a mapping
at the snapshot, in the lost work and in the redone work. The case is `fixed/b982_mapped_input_gets_its_old_time_again.py`, and the tests are in `redone_answers`.

**A later span that a power cut has taken** stops it too. An unsynced span marks the log, and after such a gap a large file must still be the version whose first span was synced.

**What is left.** An edit that is put back with its old time is missed if the file also gets another mode or count of links, if the job has renamed or linked it, or if one of the job's pins comes or goes afterwards.
On a file server any pin of it excuses it. All of those move the time of change too, which is the only trace.

**Programs and libraries are exempt from the rule on hidden edits.** Two tests of mpi4py stopped in CI, at `libmpi.so.12` and `libhwloc.so.15`, while other tests made and removed hard links to the
same files. A package manager does the same whenever it makes or removes an environment, so users would have met that stop too. `Journal::change_between` therefore takes no ELF file for edited
only because its time of change has moved. A library that is edited and put back with its old time is missed, as in 6651ccef.

**Tried and taken out: a stop at another program's `chmod`.** That would close the case of an edit that is put back beside a new mode. But `fixed/b1952_untouched_large_input_passes_for_edited.py chmod` then stopped with 65, and that is a delivery
under its own name, which has to go on. Both leave the same bytes, size and time of modification, with a new mode and time of change. The same holds for a new count of links, which another job's pin and a delivery by `ln` leave too.

**The two histories.** In one, a script edits a mapped input, puts the bytes and the time back, and the file then gets a new mode, name or pin. In the other only that last step happens: a delivery's `chmod`, a package manager's link, or the job's own rename or pin.
The last step overwrites the time of change, so the inode and its bytes are the same in both, and a read through a mapping makes no call. Both attempts to stop there failed on the second history: B1952's `chmod` ended with 65, and so did two tests of mpi4py.
Only a private copy of each mapped input would part them, at the cost of its whole size for each job.

**The case** for one of the kinds that are left is `open/b982_mapped_input_is_put_back_and_linked.py`. It is expected to fail.
