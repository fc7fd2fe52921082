# B1036: On NFS, a file that one machine writes and another holds open stopped a restore

**Found by** a developer's test of two NFS clients.

**How it showed.** A restore stopped with 65: the job had `history` open at the snapshot, "and that file has been replaced since". Nobody had touched it.

**Cause.** MPI-IO opens a file on every rank, and only some write. On the other machines it is an open input, which the agent hashes at each cut. The client keeps a file's cached pages while it is open for writing,
so the hash was of what an earlier one had left there.

**Fix.** The agent drops the cached pages before it hashes a small open input, or a large one that the job has written.
Sparing versions that had a hash failed once in sixteen runs, most likely since the background had just taken that from the same stale pages.

**Cost.** Such a file is read from the server again at each snapshot.

**Test.** `b1036_open_input_is_hashed_from_stale_pages.py`, on FUSE. An earlier version of this fix was run on NFS, and this one was not.
