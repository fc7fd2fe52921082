# B15: `files --settled` listed a half-written file

**How it showed.** Rank 0 made a directory. A rank of another block began its first file there between the cut and the saving of block 0.
The file was listed while it was open, and the next rollback removed it.

**Cause.** A block lists all that lies in a directory which it has made or renamed, at the time of the saving. The changes since the cut are
taken off that list, but only those of blocks that had a list themselves, and a block that has written nothing has none.

**Fix.** `settled_files` goes through every block of the newest commit.

**Test.** `a_blocks_first_file_is_not_settled_for_lying_in_a_directory_that_another_block_has_made`, in `crates/node/files/tests/rollback.rs`.

**Cost.** None to the job.

**Found by** the review of the rollback beside other programs, at 493d1ef.
