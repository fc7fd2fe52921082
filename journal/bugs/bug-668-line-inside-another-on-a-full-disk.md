# B668: On a full disk, one line of a shared log got inside another (fixed)

**How it showed.** In the check of the promises (seed 71025), ranks appended lines to one log, each with one `write`, while the disk filled up. The log then had one line inside another, with no restore and exit code 0.

**The cause.** The start of a line still fitted into the log's last block, so the kernel cut the call short. The rank waited for room and appended the rest, but another rank that had also been waiting woke first.
Lines of any length can meet this. A plain run would have got the short count.

**The fix.** The rank remembers where the first part has ended. If the file has grown before the rest is written, or the rest lands elsewhere, the rank fails and the job is restored, which takes its lines out.

At first snapshots went on while an append was half made, and after a restore all appends held back for two seconds (B816, B862, B930). But if another line followed a half that a commit held, every restore failed in the same way.
Now the rank does not cut while an append is half made, and the holding back is gone.

That alone would hang a job whose deleted files fill the disk, since only a commit frees them. So an append on a local disk first asks how much room there is, and if it would not fit, the rank asks for a commit and waits for that.

Three other ways were thought through and not built. Cutting the first part off again can silently take a line that lands between the look and the `ftruncate`. Reserving room with `fallocate` fails when two ranks reserve the same range.
Moving the other line behind the rest would put bytes where no note expects them, so that a later rollback would take out the wrong ones.

**The tests** are `no_line_gets_into_an_append_that_a_full_disk_has_cut_short`, `no_commit_holds_an_append_that_is_half_made`, `a_rank_that_has_run_out_of_room_gets_the_commit_that_frees_its_deleted_files`
and `b668_line_inside_an_append_that_a_commit_holds.py`.

**The cost.** One `fstatfs` for each append, which was not timed. A full disk under a log that several processes append to will often cost a restore.

**Limits.** A quota, or a writer that takes the room after the look, can still cut an append short. The job then waits for room, with its last commit intact and no new one. An excluded file is not checked, and neither is an append
of more than 2 GiB, which the kernel always cuts short.

**Found by** the check of the promises.
