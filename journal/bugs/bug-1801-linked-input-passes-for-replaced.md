# B1801: An input that the job had linked into another own directory passed for replaced (fixed)

**Found by** repeated runs of the case of [B1665](bug-1665-link-between-two-own-directories.md). It was in no release.

**How it showed.** A job that was alone hard-linked an input from one `--local` directory into another, and a rank was killed. The restore stopped with 65, and blamed another program.

**Cause.** Both journals recorded the file under its old name. The first rollback gave it a new inode, since it had a name that this journal did not know. The second then found another file there, at which it stops since the fix of B1651.

**Fix.** The second journal records the file without that name.

**Cost.** None.

**Test.** The form `reads` of `b1665_link_between_two_own_directories.py`.
