# B3342: On NFS, nothing committed after the job had replaced a file that two machines were reading (fixed)

**Found by** independent testing on Linux's NFS.

**How it showed.** Every snapshot was given up with "whose other names cannot be found".

**Cause.** The second client counted the first one's placeholder as a name, and the search for that name passed it over.

**Fix.** For a file that has lost the name by which it was opened, `count_names` also leaves out the placeholders in its former directory and in the journal.

**Test.** `ranks_replace_and_remove_what_the_other_uses_and_holds`, in `make test-nfs`.
