# B860: A rollback kept the lost work's bytes, or zeros, in a file that another program had emptied

**How it showed.** An old file was open for writing, and unwritten at the snapshot. Another program emptied it, two ranks each wrote a line at its end, and one was killed. The run ended with 0 and had the first line twice.
With one rank the file got zeros, if that had first appended and then overwritten, or had changed the file's mode before it was emptied.

**Cause.** The fix of [B770](bug-770-zeros-in-a-file-that-was-emptied.md) went by the greatest size that any process had found at its first change, and the second writer had found the first one's bytes.
An append or a change of mode ended the file's time as an unwritten one without a note of its size, so a later write saved zeros.

**Fix.** The rollback goes by the earliest of those first changes, unless one has found the file just as it was at the cut. If several have one time of change and different sizes, it stops with 65. A first append notes a shorter size too.
For the whole epoch, nothing beyond such a file's end is saved as zeros, so a rollback that needs those bytes stops.

**Tests.** `nor_does_it_keep_the_lost_works_bytes_if_that_had_several_writers_or_had_appended` and `one_that_is_emptied_between_a_change_of_mode_and_the_first_write_stops_the_job`, in `security`.

**Cost.** One more note at the first write to a file that has changed since the cut, and one `stat` for each part of such a file that is saved in that epoch.

**Limits.** See [B901](bug-901-written-file-is-emptied.md).

**Found by** an independent tester.
