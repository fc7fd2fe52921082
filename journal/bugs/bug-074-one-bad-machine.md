# B74: One bad machine ended the job, with good spares idle

**How it showed.** A rank that died of SIGBUS on one machine only was restored there three times, and the job ended with
135. A spare that had lost its mount of the shared file system made every machine stop with 65, and advise `--fresh`. So did
a replacement that was started in another directory.

**The cause.** A crash never moved a block. A journal that one machine could not see was taken to be deleted.

**The fix.** From the second death with no commit in between, the block goes to a spare. A machine that does not find the
journal is left out while another is idle; the last one stops the run, and names the mount as the first thing to look
at. A machine in another directory is refused by the fix of B26.

**The tests.** `a_death_that_repeats_on_one_machine_is_tried_on_another` in the simulator, and
`a_spare_that_has_lost_its_mount_is_left_out` in `tests/tests/cluster/hangs.rs`. Two older scripts crashed one fixed machine three
times and expected the job to end, which is this bug. They now crash one block three times, wherever it runs.

**What it cost.** A journal that is really gone costs one restore for each spare before the run stops.

**Found by** the review of hangs and the review of commits, at 493d1ef.
