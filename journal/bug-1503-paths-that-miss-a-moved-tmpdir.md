# B1503: Symbolic links, `statfs` and `listxattr` do not follow a moved `$TMPDIR` (open)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md), of which it is a rest.

**How it shows.** On one machine, the next allocation's `$TMPDIR` has another name. A symbolic link into the old one dangles, so a model makes a cold start and ends with 0.
`statvfs` and Python's `shutil.copy2` get `ENOENT`. `mkdir -p` makes the old directory again, step by step.

**Cause.** Only some calls' paths are led to the new directory, and nothing lies under the old name.

**Thought through, and not built.** A link under the old name would mend all of these. But a batch system's directory often cannot be made by the user, and a link that is left behind would break a later `mkdir` of that name.

**The case** is `b1503_some_paths_do_not_follow_a_moved_tmpdir.py`.
