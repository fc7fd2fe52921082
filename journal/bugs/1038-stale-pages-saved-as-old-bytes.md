# B1038: On NFS, the journal saved stale pages as a file's old bytes

**How it showed.** After [B1036](1036-stale-pages-stop-a-restore-on-nfs.md) we looked for other reads through a client's cache. Two ranks on two clients filled alternate pages of one open file.
After two snapshots and a loss the run stopped with 65, on versions 3 and 4.2: the file "was edited in place from outside the job", and only `--fresh` was left.

**Cause.** Before an overwrite a rank saves the 64 KiB around it, which hold the other client's pages too. It read them through the cache, which NFS does not renew while the file is open for writing.
So the second epoch saved them as they had been in the first, and a rollback would have undone committed writes.
The receipts caught that in every trial. They reach back only one interval, so a page that the other client had last written earlier could have gone unnoticed, with exit code 0. That was not shown.

**Fix.** On NFS, cutline reads a file that the job may be writing with `O_DIRECT`: for old bytes, copies, and the checks of files that are made again. A write to part of a cached page sends all of it,
so the pages that a rollback has left in the cache are dropped too, for a restored output and for each range that is saved. Other file systems are read as before.

**Cost.** Such a read first sends the client's pending writes of that file. It comes once for each saved range and epoch. A descriptor that is open only for writing also pays it whenever it rewrites part of a page. This has not been timed.

**Not chosen.** Dropping the pages and reading through the cache misses those that are dirty or mapped, and leaves new ones there.

**Tests.** `two_clients_fill_...` in `tests/tests/nfs.rs`. The one with whole pages was run without the fix, and failed.
