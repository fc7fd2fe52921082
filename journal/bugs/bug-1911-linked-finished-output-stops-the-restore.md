# B1911: A finished output that was linked into another own directory stopped the next restore (fixed)

**Found by** independent testing of the fix of [B1665](bug-1665-link-between-two-own-directories.md). The release 882756b8 has it too.

**How it showed.** A job appended to an older file, closed it, and linked it into a second `--local` directory. A rank was killed, and the restore stopped with 65 and blamed another program.

**Cause.** The second journal recorded the file under its first name, as it was after the append. It then took the first journal's rollback for a stranger's change.

**Fix.** That of [B1801](bug-1801-linked-input-passes-for-replaced.md), at no further cost.

**Test.** `b1911_linked_finished_output_stops_the_restore.py`.
