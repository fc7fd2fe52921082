# B985: A machine that comes back is left out for an edit that nobody made (open)

**How it showed.** Once, in `files_at_random::in_a_cluster`, on a disk under heavy load. A killed machine had come back as the spare. At the next
restore its directory could not be cleaned, because `disk/0/1/in/z/b` was "not as the job left it", and the job waited for another machine.

**Cause.** Not known. That machine also printed the warnings of a rollback that had succeeded, so there were two rollbacks, of which one failed.
The message stands for five kinds of `RollbackError`. The checks against [receipts](../receipts.md) are the first suspect.

**Left open.** No work is redone on a disk that the job has left, so its rollback may need no watch for edits at all.
It has no case, since it has not come again. Nothing was changed for it.
