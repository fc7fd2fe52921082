# B107: A truncation that the disk finished after a power cut passed for somebody's edit

## How it showed
An empty `b.set-aside-N` was left in a directory, so that the job's later `rename` over that directory failed and its result differed. This
was found in the work that was set aside, and the fix is adapted from there.

## The cause
ext4 makes a truncation in several transactions. If the power fails between them it finishes at the next mount, and gives the file that
time, which is later than any in the notes.

## The fix
After a power cut of its disk (see B106), an empty file counts as the job's. So does one that changed within two minutes of the power cut,
is no log, and is no longer than the job has known it.

## The test
`a_truncation_that_the_disk_finishes_when_it_is_next_mounted_is_the_jobs` in `crates/node/files/tests/power_cuts`.

## What it cost
Somebody else's edit that does not lengthen such a file, in those two minutes, is now rolled back and not set aside. On the journal's own
disk that was so already.

## What is left open
If the disk is mounted again more than two minutes later and the file is not empty, it is still set aside, with a notice.

**Found by** a developer, in the work that was set aside.
