# B1038: On NFS, the journal saved stale pages as a file's old bytes

**Found by** a developer, who looked for reads through a client's cache.

**How it showed.** Two ranks on two clients filled alternate pages of one open file. After two snapshots and a loss the run stopped with 65: the file "was edited in place from outside the job".

**Cause.** Before an overwrite a rank saves the 64 KiB around it, which hold the other client's pages too. It read them through the cache, which NFS does not renew while the file is open for writing.
So a rollback would have undone committed writes. The receipts caught that, but they reach back only one interval.

**Fix.** On NFS and FUSE, cutline reads a file that the job may be writing with `O_DIRECT`: for old bytes, copies, and the checks of receipts. A write to part of a cached page sends all of it,
so the cached pages are dropped too, for a restored output and for each range that is saved.

**Not chosen.** Dropping the pages and reading through the cache misses those that are dirty or mapped.

**Cost.** Such a read first sends the client's pending writes there. It comes once for each saved range and epoch, and whenever a descriptor that is open only for writing rewrites part of a page. This was not timed.

**Test.** `old_bytes_are_saved_from_the_server_and_not_from_a_stale_cache`, on FUSE. An earlier version of this fix was run on NFS, and this one was not.
