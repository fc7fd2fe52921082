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
[hidden names](001-archiver-takes-half-a-file.md#hidden-names-tried-and-not-kept). Those were tried. They kept this archive whole, but gave other programs a wrong result or a hang.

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
On a disk so full that the rename fails, the file is unlinked first and the claim withdrawn afterwards, so an interruption in between stops the run.
After the rename the file is judged again: it was taken if it is another than the survey's, is shorter, or is a log with other lines (`a_file_that_is_emptied_or_replaced_during_a_rollback_stops_the_run`).
The tests are `an_interrupted_deletion_hides_neither_an_edit_nor_a_taking` and its neighbours in `interruptions.rs`.

## Emptied during its repair
A file under repair used to be exempt from every check, and the rollback's own `ftruncate` filled a script's gap with zeros. `rollback/repair.rs` now makes every call on such a file.
Before each, the file must be as long as it was left. After each, the last byte before the call's range that was not zero must not be zero. That is no sample: a truncation that takes any byte but zeros from before the range takes that one.
For the next attempt, a record has the least size that the rollback may leave. It says 0 only around the one call that empties a file which was empty at the snapshot.

A death at that call is left, as in the table above. A new inode would avoid it, but a colleague's open descriptor or `tail -f` would lose the log, and nobody can see those on another machine.
Cutting to one byte first only moves the gap to that byte. The test is `a_file_that_is_emptied_while_it_is_being_repaired_stops_the_run`.

## Emptied before a power cut
Once a second at most, the agent syncs the files of uncommitted work, open or closed, and notes durably what they hold (`synced.rs`): the size and the moment of the sync, or a log's first and last run of lines.
A power cut takes none of that. The job takes a note back before it shortens the file or may write over a log. A lock for the file, held during a truncation, keeps the agent from noting what is about to go.

The receipts are synced with the file, and each says when its write returned. So the writes before that moment are held against the file just as without a power cut.
This was first rejected, since a later write of zeros can outlast its receipt and stop a run that no script has touched. The first and the last block had to be no hole instead, which missed small files and all between.
The false stop is now accepted. It needs zeros over all of an earlier write's share of a 4 KiB cell, which reach the disk while their receipt does not.

That leaves a file which the job fills again or truncates. There the writer notices (`recorder/lengths.rs`), and syncs its finding before its call. This also serves without a power cut, where an open file was not checked.

| Option, counted and not timed | More calls for each write | Finds |
|---|---|---|
| Read the agent's note before each write | 1 | Only what had been synced, and so no prompt script |
| Each process remembers its own end, and shares its first in each epoch | 0 | Any emptying, but not a part that another process then writes again or cuts off. Built first. |
| **Each write that lengthens the file shares its end** | 5 on a local disk, and none for an overwrite | Any shortening |

The tests are `a_rank_notices_that_a_file_has_been_emptied_before_it_fills_or_truncates_it` and `synced_bytes_that_have_become_zeros_stop_the_restore_after_a_power_cut`.

The kernel reports a lost write to one sync alone. So a mark is made before each background sync and removed after its success, and every commit on that disk waits for the mark to go (`a_commit_waits_for_another_agents_sync_and_shares_its_error`).
No rank waits at a close. The cost of the earlier writing was not timed. The test is `a_file_that_is_emptied_after_the_agent_has_synced_it_stops_the_restore_after_a_power_cut`.

Between the write and the note, the third pair above remains. Not even a sync before every close would end it: the script's own truncation or removal is unsynced too, and a power cut can take that
while its archive on another disk lasts. The job's disk is then as if no script had come.

**Found by** the review of the rollback beside other programs, at 493d1ef.
