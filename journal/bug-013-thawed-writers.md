# B13: A thawed rank, or a thawed rollback, changes the restored job's files (open)

**How it shows.** A process that is frozen between the check of its lease and its system call makes that call when it thaws, although the job has been restored meanwhile. A write, an `unlink` and a rollback's truncation have each been shown.

**The cause.** The lease is checked before the call, and nothing stops the call itself.

**Not fixed. What is left to try:** Put every writer, a rollback too, under the timer that already stops ranks with mapped files when their lease ends.
