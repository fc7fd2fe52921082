# B4: A month's directory came back partial, and overwrote its archive

**How it showed.** On `jan.done` a script ran `tar cf jan.tar jan && rm -r jan jan.done`. Then a node was lost. The rollback made `jan` again, empty,
the model wrote the last eleven days and `jan.done` again, and the script packed those over its archive. The run ended with 0.

**Cause.** The rollback remade a directory that somebody else had removed, without the files that had no record.

**Fix.** If the lists of outputs have files from before the snapshot in such a directory, the restore stops with 65 before it changes anything. The archive
is still whole then: unpack it there and run again. A directory that was only moved is found by its identity. Its files all exist, so the run goes on, with a warning.

**Tests.** In `late_archiver`: `a_directory_that_has_been_packed_and_deleted_is_not_made_again_with_only_its_last_files` and
`one_that_has_only_been_moved_does_not_end_the_run`. That a finished file never comes back under a name which could set a packer off is
`if_the_script_deletes_them_once_they_are_finished_again_they_come_back_under_other_names`.

**Cost.** `rsync` and `rm -r`, or a `mv` to another file system, now stop the run too, although a second run of them would do no harm.

## Left open: the script deletes the files and leaves the directory
`tar cf jan.tar jan && rm jan/* jan.done` still packs twice, and so does a script that is packing a moved directory at the time of the loss. The restore now warns of it.

No stop can be right. `for f in jan/*; do gzip < $f > A/$f.gz; done && rm jan/* jan.done` is an ordinary archiver, which a loss must not stop, and it does
exactly the same to the job's directories. The two differ only in what they write elsewhere. Nor can the earlier files be brought back: to keep every output
until no script can want it again is to keep the scratch disk full. The one cure is not to show the files and their trigger a second time, which needs the
[hidden names](bug-001-archiver-takes-half-a-file.md#hidden-names-tried-and-not-kept). Those were tried. They kept this archive whole, but gave other programs a wrong result or a hang.

To give the files that are made again other names is the same cure, begun at their close. It fails in the same way: a model that reads a day back, or waits for an answer to its trigger, finds nothing
under the name. And a script that packs when the last day appears has been set off by then.

To hide the trigger alone is no cure either. The month's last days would then stay where the script has cleared them away, and one that packs `day*.nc` would put them into the next month's archive.

**What was left open, since.** The run now stops by default, and the user says which kind of script it is: see [taken-output.md](../taken-output.md).

The takings that its first records missed have tests in `crates/node/files/tests/taken/proofs.rs` and `crates/node/undo/tests/interruptions.rs`.

## What no record can show
In each pair below, both histories leave the same journal and the same directories, and only the second has a script. To stop would end the first, which is an ordinary loss.

| With no script | With one |
|---|---|
| A rank records that it will create `done`, and dies before the call. | It dies just after the call, and a script removes `done`. |
| A rank records that it will remove `out`, and dies just after the call. | It dies before the call, and a script removes `out`. |
| A rank writes `out`, and the power is cut before the disk has the bytes. | The disk has them, a script takes them and empties `out`, and then the power is cut. |
| A rank logs a receipt, and dies before the write. | It dies just after the write, and a script cuts those bytes off. |
| An append from a client with an old size overwrites a line of a log. | A script removes the line, and the job's other processes fill the log again. |
| A file server's client dies with the bytes of an open `out` in its cache. | It has sent them, and a script has taken them and emptied `out`. |

No call changes a name and writes a record at once, so moving the record only moves the gap. Making each file under a hidden name and renaming it would close the first gap, but that is another call than the
program's: a watcher sees a move, and NFS has no rename that fails if the name is taken. The directory's time moves with every other name in it. Likewise no call writes bytes and makes them durable before a
script can read them. A sync at each close would shorten the gaps of a power cut and of a dead client to the length of that sync, and leave them open.

## A rollback's own removals
A rollback used to withdraw its claim to a name and then remove the name, and this page called the gap a limit. It is none, since a rollback may choose its calls. `rollback/deletion.rs` renames
the file or the empty directory into the journal, or else to `.cutline.deleted.HASH` beside it, and withdraws the claim while that name exists. Before any other rename it records where the file goes.
A file that is being repaired keeps its claim, and a record says that it may be short. On a disk so full that the rename fails, the file is unlinked first and the claim withdrawn afterwards, so an interruption in between stops the run.
After the rename the file is judged again: it was taken if it is another than the survey's, is shorter, or is a log with other lines (`a_file_that_is_emptied_or_replaced_during_a_rollback_stops_the_run`).
The tests are `an_interrupted_deletion_hides_neither_an_edit_nor_a_taking` and its neighbours in `interruptions.rs`.

## Emptied before a power cut
Once a second at most, the agent syncs the files of uncommitted work, open or closed, and notes durably what they hold (`synced.rs`): the size and the first and last block, or a log's first and last run of lines.
A power cut takes none of that. The job takes a note back before it shortens the file or may write over a log. A shared lock, held during a truncation, keeps the agent from noting what is about to go.

Holding the synced receipts against the file was rejected. The job's later write of zeros can outlast its receipt, and would stop a run that no script has touched. A hole is never the result of a write.
A rank that comes to truncate or to lengthen a file and finds it shorter than its note keeps the note as evidence. It reads the note unless the file ends where its own last write had, so that costs one `readlink`
for each append to a log with several writers. If the file is shorter than that, it also logs a receipt, which proves the emptying without a power cut unless the job has truncated the file too.
The tests are `a_rank_notices_that_its_open_file_has_been_emptied_before_it_fills_it_again` and `b004_emptied_file_regrows_before_a_power_cut.py`.

The kernel reports a lost write to one sync alone. So a mark is made before each background sync and removed after its success, and every commit on that disk waits for the mark to go (`a_commit_waits_for_another_agents_sync_and_shares_its_error`).
No rank waits at a close. The cost of the earlier writing was not timed. The test is `a_file_that_is_emptied_after_the_agent_has_synced_it_stops_the_restore_after_a_power_cut`.

Between the write and the note, the third pair above remains. Not even a sync before every close would end it: the script's own truncation or removal is unsynced too, and a power cut can take that
while its archive on another disk lasts. The job's disk is then as if no script had come.

**Found by** the review of the rollback beside other programs, at 493d1ef.
