# B3460: On NFS, redone work could write into a directory that another machine had renamed (fixed)

**Found by** reading, in the search for others of [B3343](bug-3343-redone-work-misses-a-new-name.md)'s kind.

**How it showed.** One rank renames a directory and makes a new one, and another rank then uses that name for the first time. In redone work, its file would go into the old directory.

**Cause.** The rollback had moved the directory back, and had left its name in the caches.

**Fix.** After a restore, the server is asked about every name in a directory that has changed since the job began, whether or not the client has something there.

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
