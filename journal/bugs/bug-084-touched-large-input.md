# B84: A touch of a large open input made the next loss fatal

**How it showed.** Somebody touched an open forcing file of 32 MiB, or appended to it, and the next loss ended the run with 65.

**The cause.** Beyond 16 MiB only samples were hashed, so a new time of modification could not be told from an edit.

**The fix.** Open inputs are hashed whole in the background, and a snapshot waits up to 5 s for that. A file that has grown must have
its old bytes at its start. One that keeps growing never gets its hash, and there 64 samples show that it was not written anew.

**The test** is `a_large_open_input_may_be_touched_or_appended_to` in `replaced_inputs`.

**The cost.** Each block reads such a file once more.

**A second mend.** A file that is too large to be hashed by every block is now hashed by one node for all; see [B98](bug-098-changes-that-a-resume-missed.md).

**Left open.** A file whose hash was not ready at the snapshot still stops the restore after a `touch`. Nothing that has been kept then tells a `touch` from an edit of a byte that
has not been read yet. Trusting samples would let the edit pass, and waiting for the hash would leave the job without a commit.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
