# B3348: On NFS, a large input that had been read and deleted kept its directory (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** `rmdir` failed, with no failure.

**Cause.** The agent still had the file open for hashing, so the client only renamed it.

**Fix.** That of [B3341](bug-3341-heir-keeps-the-run-directory.md).

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`, in which the program's own descriptor stands for the agent's.
