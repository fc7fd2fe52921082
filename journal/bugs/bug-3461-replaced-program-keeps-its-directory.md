# B3461: On NFS, a file that was replaced while cutline held it kept its directory (fixed)

**Found by** reading, in the search for others of [B3341](bug-3341-heir-keeps-the-run-directory.md)'s kind.

**How it showed.** A wrapper renames a new executable over the model's, and then cannot remove the directory. A large input that the agent is hashing does the same.

**Cause.** The client gives the old file a placeholder's name first.

**Fix.** If `/proc` shows that an heir or the agent holds the old file, it is deleted in the journal just before the rename. An image's writer is not looked for, since it lasts only for one snapshot.

**Test.** `a_program_that_an_heir_still_runs_does_not_keep_its_directory`.
