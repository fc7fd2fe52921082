# B1341: After a restore, a hung archive stops all commits, suspensions and the job's end (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The archive of a cluster hung, and one machine was lost. The first snapshot that found a remade file finished stayed in `writing`. Or the ranks had exited, and the job did not end.

**Cause.** The default place for kept files is the archive, and they were written with no time limit: before a save, at the end, and by a rollback.

**Fix.** Before a node uses kept files in the archive, a thread of its own asks that for a change that cannot succeed (`kept_place.rs`). If there is no answer in 5 s, or the copy finds no room,
it goes to `.cutline-kept-files` beside the undo journal. The job's listings leave that name out, and its last message names it. The question for that message has a time limit too.
The copy itself is made by such a thread as well. The question is repeated each second meanwhile, and the thread is left behind if it gets no answer.

**Options.** `--dir` is lost with its machine, and some copies are of other people's bytes. The home directory may be small, or on the archive's server.

**Failed on the way.** A whole job could not be brought to make a rollback's copy, since the stranger's edit was always seen and the file set aside. That part is tested in `cutline-files`.

**Hangs that the question misses.** Each sync in the archive, and each step of a rollback's own copy, is left behind after 30 s. The rollback takes that for a full disk, and starts again with the second place.
While such a step is stuck, the archive counts as hung. The tests are `a_sync_that_hangs_fails_like_a_full_disk_so_that_the_copy_goes_elsewhere` and `b1341_archive_hangs_only_in_fsync.py`.

**Cost.** One call to the archive for each rollback and each copy. A copy that was left behind can leave a hidden `.partial` file. A node waits 5 s once for a hung archive. Where no directory is shared, the second place is on the node's own disk.

**Tests.** `copies_that_a_hung_archive_cannot_take_go_beside_the_journal`, its twin for a full one, and `a_copy_that_the_archive_has_no_room_for_goes_beside_the_journal`. A hang during a copy is `tests/known-issues/fixed/b1341_archive_hangs_during_a_copy.py`.
