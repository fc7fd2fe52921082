# B3343: On NFS, redone work did not see a name that another machine had just made (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** After a restore, `access` denied a directory and a flag that the first attempt had found. The job returned 0.

**Cause.** The rollback's own removal left "no such name" in its machine's cache.

**Fix.** After a restore, the server is asked about any missing name whose directory has changed since the job began, before the program's call is made.

**Test.** `redone_work_finds_what_another_machine_has_put_at_a_name_that_the_rollback_had_emptied`, and `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
