# B3341: On NFS, a wrapper could not remove the directory from which it had run the model (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** `rm -r` said "Directory not empty", with no failure.

**Cause.** The heir still runs the executable, so the client only renamed it to `.nfs...`.

**Fix.** On NFS, a file that loses its last name is moved into the journal and deleted there, so any placeholder lies in the journal. On FUSE, and for a file with other names, that is done if an heir or the agent holds it.

**Test.** `a_program_that_an_heir_still_runs_does_not_keep_its_directory`.
