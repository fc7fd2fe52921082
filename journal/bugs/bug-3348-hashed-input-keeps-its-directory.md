# B3348: On NFS, a large input that had been read and deleted kept its directory (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** `rmdir` failed, with no failure.

**Cause.** The agent still had the file open for hashing, so the client only renamed it.

**Fix.** That of [B3341](bug-3341-heir-keeps-the-run-directory.md).

**Test.** `a_deleted_file_that_cutline_still_holds_does_not_keep_its_directory`.
