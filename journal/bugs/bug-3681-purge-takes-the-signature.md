# B3681: A purge of old files took the job's signature (fixed)

**Found by** independent testing of the last fix of [B984](bug-984-tidying-harms-the-journal.md), before any release.

**How it showed.** A site's purge deleted the old regular files of a suspended job. The same command, with another `--dir`, then started anew, appended to the old output and returned 0, where it had been refused with 65.

**Cause.** The signature is made once, and had become a regular file. So had the note of a directory's origin, the notes of links into `$TMPDIR`, and the fence's marks.

**Fix.** They are [lasting links](../links-that-are-files.md): a symbolic link, which a purge spares, and a file from which that is made again. The spare follows when a signature is renamed or removed.

**Test.** `a_signature_outlasts_both_a_purge_of_files_and_a_deletion_of_links`.
