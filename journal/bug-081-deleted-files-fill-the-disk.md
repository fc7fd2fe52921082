# B81: Deleted restart files fill the disk, and no commit can free them (open)

**How it shows.** A model that replaces its restart files fills the disk with the deleted ones, and then waits for ever.

**The cause.** The journal keeps a deleted file until the next commit, and that commit needs room on the same disk.

**Not fixed. What is left to try:** Keep room for a commit, or let a rank that waits for room be saved without any.
