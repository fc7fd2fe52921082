# B668: On a full disk, one line of a shared log got inside another

**How it showed.** In the check of the promises (seed 71025), ranks appended lines to one log, each with one `write`, while the disk filled up. The log then had one line inside another, with no restore and exit code 0.

**The cause.** The start of a line still fitted into the log's last block, so the kernel cut the call short. The rank waited for room and appended the rest, but another rank that had also been waiting woke first.
Lines of any length can meet this. A plain run would have got the short count.

**The fix.** The rank remembers where the first part has ended. If the file has grown before the rest is written, or the rest lands elsewhere, the rank fails and the job is restored, which takes its lines out.

Snapshots go on while an append is half made, since a commit may be what frees the room. A rollback to such a snapshot would run into the same race, so after a restore the appends that were waiting for room
hold back for up to two seconds while the file ends on a sector's boundary.

Two other ways were thought through and not built. Cutting the first part off again can silently take a line that lands between the look and the `ftruncate`. Reserving room with `fallocate` fails when two ranks reserve the same range.

**The tests** are `no_line_gets_into_an_append_that_a_full_disk_has_cut_short` and `no_line_gets_into_an_append_that_a_snapshot_holds_half_made`, in `files`. The second passes through the holding back, but could pass without it.

**The cost.** A full disk under a log that several processes append to will often cost a restore.

**Limits.** A rollback keeps other programs' lines. If one of those follows a half-made append that a commit holds, every restore fails in the same way, and the run stops with 65 and names the file. So it does if a snapshot commits in the 200 ms
before the rank notices another rank's line. An excluded file is not checked, and neither is an append of more than 2 GiB, which the kernel always cuts short.

The case that shows what is left is `b668_line_inside_an_append_that_a_commit_holds.py`. It had come to hold, because the rank waited for room in the journal before it wrote anything. Its journal is now on another disk.

**Found by** the check of the promises.
