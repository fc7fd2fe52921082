# B3341: On NFS, a wrapper could not remove the directory from which it had run the model (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** `rm -r` said "Directory not empty", with no failure.

**Cause.** The heir still runs the executable, so the client only renamed it to `.nfs...`.

**Fix.** On NFS and FUSE, a file is moved into the journal and deleted there, so any placeholder lies in the journal.

**Test.** `a_deleted_file_that_cutline_still_holds_does_not_keep_its_directory`.
