# B3374: Two copies of one disk image are not always refused (fixed)

**Found by** independent testing of the manual's promises.

**How it showed.** The job removed a file on one disk and appended to its twin on the other. After a loss it ended with 0 and a doubled line.

**Cause.** The check of [B2541](bug-2541-two-disks-have-one-root.md) ran only when a mount's root was recorded a second time. The root of the journal's own disk is never recorded, and a file whose twin has a record gets none.

**Fix.** Before ranks start, the node looks for writable ext4 mounts with one UUID and two devices (`twin_disks.rs`). A rank that is about to change anything on one of those ends the job with 2, unless that disk has the working
directory. Refusing at the start would also have stopped the jobs that never touch the copy. The older check stays for a disk that is mounted while the job runs.

**Test.** `fixed/b3374_two_copies_of_a_disk_are_not_refused.py`.
