# B1784: A second archive was made below a lost mount, and the nodes gave up their copies for it (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The archive was unmounted, and a script asked `files --settled` or a rank died. A suspension then counted as archived. With the mount back, the job resumed from an old snapshot, or not at all.

**Cause.** A mark or a kept file made the missing directories above it. The coordinator took the new directory for a purged archive, and claimed it anew.

**Fix.** It does so only on the file system, and in the directory, that the archive had at the start. Neither a mark nor a kept file makes the archive's directory.

**Cost.** If the directory above the archive is removed under a job, nothing is archived until the next command. `confirm` and `files --settled` fail while the archive is away.

**Test.** `an_emptied_archive_is_claimed_again_but_not_one_below_a_lost_mount`.
