# B902: On tmpfs, a restore can take a file that only the job has changed for an edited input (fixed)

**How it showed.** With `$TMPDIR` on a tmpfs, `files_at_random::with_the_journal_on_another_file_system` stopped in about one run of three: the job had a file "open at the snapshot,
and that file has been edited since". No other program had touched it. The program has that file mapped, stores to it in steps 0, 2 and 5, and may leave the mapping read-only in between.

**Cause.** A file whose mapping is read-only at a cut is an open input. The node remembers its hash for as long as its size and times stay the same. On tmpfs, a store to a page
that has been read moves none of them, so a later snapshot recorded the hash of older bytes. The rollback of yet another store moved the time of change, the file was hashed again, and the two differed.
A journal on the same file system hides this, since its links move the time of change.

It takes no race, and speed only decides where the cuts fall. On ext4 the first store after a sync moves the file's times, and a file that was last written while the job ran is judged by its size and time.
The same steps did not stop there, not even when the program gave the file an old time.

**Fix.** An open input of up to 16 MiB is hashed anew at each snapshot.

**Test.** `replaced_inputs::the_jobs_own_store_that_moves_no_time_is_not_taken_for_an_edit`.

**Cost.** Those files are read at each snapshot, while the job runs on.

**Left open.** A larger file keeps its old hash, and so does a small one whose turn comes after the 5 s that a snapshot allows for hashes. The restore then stops with 65.
Hashing large inputs at every snapshot is judged too dear.

**Since.** A snapshot now forgets the hash of a large file that the journal shows the job to have changed. `tests/known-issues/fixed/b902_large_mapped_file_on_tmpfs.py` is the regression test.

**Found by** a developer, who ran the tests in memory.
