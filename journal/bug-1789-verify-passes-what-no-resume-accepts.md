# B1789: `verify` says "all is well" of a job that cannot be resumed (fixed for both known forms)

**Found by** independent testing of the operator's tools. 882756b8 has it too.

**How it showed.** After a kill, the notes in the journal's `disk/` were purged, or a file of the lost work was removed. `verify` gave 0, and the resume 65.

**Cause.** The rehearsal read the undo records, but made two of a restore's checks nowhere: that the journal holds each block at the commit, and that no file has been taken.

**Fix.** `verify` makes both, the second with the rollback's own code. It gives 65 with the resume's message and cure. It costs one more pass over the lost work's records.

**What it cannot tell.** An archive does not say what `--if-taken` was, so given one, it does not look for taken files. Nor does it foresee what a restore finds only after it has changed the files.

**Test.** Both forms of `b1789_verify_passes_what_no_resume_accepts.py`.
