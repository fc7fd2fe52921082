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

**What was left open, since.** The run now stops by default, and the user says which kind of script it is: see [taken-output.md](taken-output.md).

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
There is no such sync, so the emptying of a file that had been on the disk long before a power cut is a bug that is still open.

**Found by** the review of the rollback beside other programs, at 493d1ef.
