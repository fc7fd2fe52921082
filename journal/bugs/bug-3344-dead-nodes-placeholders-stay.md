# B3344: On NFS, the deleted open files of a dead node stayed for ever (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** Their `.nfs` names were left at the end, and the job's `rmdir` failed.

**Cause.** Only the client that makes a placeholder removes it.

**Fix.** Files are deleted in the journal, whose removal takes the placeholders along. A rename over an open file still makes one among the job's files. Each cut notes those, and a rollback removes them, with those of the job's files in the directories that the lost work has changed.

**Test.** `a_rollback_removes_the_placeholders_of_the_jobs_files_and_no_others`, and `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
