# B3347: An NFS server that was full for a moment stopped the run (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** The program got `ENOSPC` from `close`. The next restore stopped with 65, and blamed another program.

**Cause.** NFS reports a refused write late, and only once. The close was noted as if the bytes had arrived. By reading, a later `write` could also take the error, and was then simply repeated, which left a hole.

**Fix.** Every output on a server is flushed before its close is noted. If that, the close, an `fsync`, or on NFS a `write` finds the server full, the rank fails. The file then counts as left open, and is made again.

**Test.** `writes_that_a_full_server_refuses_late_are_made_again`, in `make test-nfs`.
