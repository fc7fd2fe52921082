# B712: Deleting a large file ended a job that ran with `--interval off`

**How it showed.** A job that cannot be saved, because it has a socket of its own, ran with `--interval off`. It deleted a file that was larger than the room left on its disk, wrote none in its place, and
was refused with 2 in the middle of its run. One with a lasting child stood still for ten seconds.

**Cause.** The fix of B81 has such a rank ask for a snapshot, whatever the interval.

**Fix.** It does not ask under `--interval off`.

**Test.** `deleting_a_large_file_brings_no_snapshot_if_they_are_turned_off` in `hangs.rs`.

**Cost.** Under `--interval off` B81 is as it was before that fix: if `--dir` is on the disk that fills, room has to be made by hand.

**Found by** a tester who attacked the fixes to the ranks.
