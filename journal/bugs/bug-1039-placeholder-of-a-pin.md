# B1039: On NFS, what was left of a pin passed for a user's hard link

**Found by** a developer's test of two NFS clients.

**How it showed.** A restore stopped with 65: a file "has other names (hard links) that cannot be found".

**Cause.** The agent copies a large output through its pin. If a commit removes that pin meanwhile, the NFS client renames it to `.nfs...` until the copy ends, and for good if the machine dies first.
Pins were counted by name, so that link counted as one of the file's own.

**Fix.** If a file on NFS, SMB or FUSE has links that its pins do not explain, placeholders beside its pins are counted too.

**Cost.** One listing for each epoch, whenever the names of such a file are counted.

**Test.** `what_a_client_leaves_of_a_pin_is_not_taken_for_a_hard_link`, on FUSE, with such a link made by hand.
