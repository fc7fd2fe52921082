# B1036: On NFS, a file that one machine writes and another holds open stopped a restore

**How it showed.** `a_client_reboots_and_takes_over_from_the_next_that_is_lost` ended with 65 on version 3, at its second loss: "the job had `history` open at the snapshot, and that file has been replaced since".
Nobody had touched it. No version of the file could have satisfied that commit.

**Cause.** MPI-IO opens the file for reading and writing on every rank, and only an aggregator writes. On the other machines it is therefore an open input, which the agent hashes at each cut.
Linux's NFS client keeps a file's cached pages for as long as any of its processes has it open for writing. So the second hash read what the first had left in the cache, with zeros for what had been written since.
The rollback made the right file, whose hash differed.

**Fix.** The agent drops the client's cached pages before it hashes an open input that has changed: a small one whose version it has not hashed yet, or a large one that the job has written.
An input that stays the same is still read from the cache.

**Test.** `a_file_that_all_hold_open_and_one_client_writes_is_not_taken_for_replaced`, in `tests/tests/nfs.rs`. It failed with the same message before the fix.
