# B1039: On NFS, what was left of a pin passed for a user's hard link

**How it showed.** `two_clients_fill_whole_pages_of_a_large_file` stopped with 65 in one run of two: the file "has other names (hard links) that cannot be found". A commit had warned that an old epoch was busy.

**Cause.** The agent copies a large output through its pin. If a commit removes that pin meanwhile, the NFS client renames it to `.nfs...` until the copy ends, and for good if the machine dies first.
Pins were counted by name, so that link counted as one of the file's own. The failed run's disks were not kept; the test below gives the same stop with such a link.

**Fix.** If a file on NFS has links that its pins do not explain, placeholders beside its pins are counted too.

**Test.** `what_a_client_leaves_of_a_pin_is_not_taken_for_a_hard_link`, in `tests/tests/nfs.rs`.
