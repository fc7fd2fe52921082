# B690: A file that was built from the journal's copy lacked a write from before the cut

**How it showed.** In a review of the fix for [B7](bug-007-large-appends.md), with a rank held up just before its write. Another rank cut, wrote its own part of the file and closed it.
The write landed, the snapshot committed, and a script took the file. The rollback made it again without that write, and no error was reported.

**The cause.** A close leaves a copy of the file in the journal. Since that fix, such a write is part of the snapshot and is not made again, but the copy was older than it.

**The fix.** Whoever makes a copy claims it before reading. A rank whose write has raced a cut now looks for that claim too, and gives the snapshot up.
Since [B771](bug-771-separate-records-cost-a-snapshot.md) it saves its bytes instead, unless they are over 4 MiB.

**The test.** `a_write_that_is_not_made_again_is_not_lost_with_a_copy_that_was_taken_before_it` in `crates/node/files/tests/rollback.rs`.

**What it cost.** A snapshot, when one rank's write lasts from before another's first change after its cut until that one has closed the same file.

**Found by** a review of the fix of B7.
