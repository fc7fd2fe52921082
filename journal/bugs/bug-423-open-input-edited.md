# B423: An edit of an input that the job has open makes the next loss fatal (a stop with two cures)

**How it shows.** An input that a rank had open at the snapshot is edited in place, or is replaced where it could not be pinned. The next restore stops with 65 and names the file. The commit is intact, and the job resumes once the old version is back, or with `--resume`, which the message now names too.

**The cause.** The restored rank needs the bytes that it was reading, and they are gone. A hard link does not keep them from an edit.

**Not fixed.** Going on with the new bytes was tried, by `--resume`. A model that had read 1 before the edit and 2 after it then read 2 twice, which no plain run gives. The only other way is to copy every open input at every snapshot, which for forcing files of hundreds of GB costs more than the snapshots do. Copying only the small ones was
thought through, and would trade this stop for a wrong result. A plain run sees an edit through its open descriptor, and a rank that is given a copy never would, so a steering file that it keeps open
would go dead without a word. The restore would have to know at which read the edit came, and reads are not numbered.

The notes of spans do not help: they cover only bytes that differ from the snapshot's. Going on would take a note of every range that is read, which must outlast the machine.

**The test.** `b423_edit_of_an_open_input_ends_the_run.py` requires the stop, the file's name and an intact commit, and follows both cures.

**Found by:** not recorded.
