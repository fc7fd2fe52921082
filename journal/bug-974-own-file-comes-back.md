# B974: Under heavy load on the disk, a job that shuffles its files got a wrong listing after a loss (open)

**How it showed.** `files_at_random::in_a_shared_folder` failed three times in about 35 runs on a disk that other tests kept saturated, and never in 64 on tmpfs. No other program touches its files. The output of one failure was lost.
Once the job ended with 0, and rank 2's listing in step 6 had a file `in/y/c` that the plain run's lacks. Once sixteen restores failed, saying that another program had removed, replaced or edited `in/z/a`.

**Cause.** Not known. Both runs had a restore of snapshot 21, and in the first rank 2's node had been killed just before. The message is the watch's, which puts back the files that are being made again,
and the program renames the directories above them. The watch's own code is older than the fifth batch of fixes, but that a fix of that batch is the cause has not been ruled out.

**Left open.** It was found at the very end, and has no case that shows it at will.

**Found by** the test suite under load.
