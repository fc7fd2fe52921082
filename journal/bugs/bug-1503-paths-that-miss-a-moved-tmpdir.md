# B1503: Symbolic links, `statfs` and `listxattr` do not follow a moved `$TMPDIR` (fixed)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md), of which it is a rest.

**How it showed.** On one machine, the next allocation's `$TMPDIR` had another name. A symbolic link into the old one dangled, so a model made a cold start and ended with 0.
`statvfs` and Python's `shutil.copy2` got `ENOENT`. `mkdir -p` made the old directory again, step by step.

**Cause.** Only some calls' paths were led to the new directory, and only absolute ones. The kernel follows a link without any call that names its target.

**Fix.** `statfs`, `chown` and the reading of extended attributes are led on too, and so is a relative path that steps into the old directory.
A rank notes each directory in which it makes a link into `$TMPDIR`. After a move, one node points such links at the new directory before any rank runs (`agent/moved_links.rs`).
It looks in those directories, below the working directory, and among the job's files in `$TMPDIR`.
If `mkdir -p` may not make a missing directory above the old one, the run stops with 65 and names it.

**Not taken.** A link under the old name would mend all of these. But a batch system's directory often cannot be made by the user, and a link that is left behind would break a later `mkdir` of that name.

**Cost.** `statfs`, `getxattr` and `listxattr` now pass through the library. A job that has made such a link and has moved lists its working directory at each restore. Neither was measured.
`readlink` shows the new target, and a relative link becomes an absolute one. Going back with `--from`, after a move, to before the job replaced such a link stops with 65 and blames another program; `--if-taken redo` then ends right.

**The links that no search finds,** such as a script's, are followed by the rank. If a path leads nowhere, it reads the dangling link on the way, and makes the call in the new directory if that link leads into the old one.
That is one more `stat` for each call with a path, in a job that has moved. Searching the working directory for every such job would have cost more, and missed links elsewhere.
A relative link of the job's that leads out of `$TMPDIR` is pointed at its old target.

**Left as it is.** `realpath` of the old path fails if a directory above it has gone too. So does starting a program through a script's link. Both are by reading.

**Tests.** `symbolic_links_follow_a_move` and the two after it, and `b1503_some_paths_do_not_follow_a_moved_tmpdir.py`.
