# B3630: A job that was alone stopped at an open output that it had renamed

**Found by** random calls with pauses, on a mount that passes for NFS, while [files at rest](../files-at-rest.md) were being built. No release has it.
**How it showed.** The job held a file open across a snapshot, left it alone for two seconds, and then wrote, renamed and wrote it again. After a loss the run stopped with 65.
**Cause.** The rest of a file that has only been held open has no stamp of its own. The rollback took that of the process's last session, and a rename begins another.
**Fix.** It takes that of the first session in the epoch.
**A second mistake** showed in the same message. A broken rest made the file count as somebody else's, and an open file has no copy, so a script's `touch` would have lost the run. Now it only stops it, as a broken seal does.
**Test.** Both forms of `fixed/b3630_renamed_open_output_passes_for_edited.py`.
