# B1551: A file that is renamed into `$TMPDIR` and back is set aside (fixed)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it showed.** Lost work had written a file, renamed it across the edge of `$TMPDIR`, written it there and renamed it back. The result was right, but the restore left a `set-aside` file and blamed another program.

**Cause.** Each side has its own journal. The first saw a file come back otherwise than the job had left it, and took that for a stranger's edit, or for a script's emptying if it was shorter.

**Fix.** A file's state at its arrival is not compared with the one in which it left.

**Cost.** A stranger's edit just before such a trip now passes for the job's, as it does before a file's first arrival.

**Test.** `a_file_that_is_changed_across_the_edge_and_comes_back_is_the_jobs`.
