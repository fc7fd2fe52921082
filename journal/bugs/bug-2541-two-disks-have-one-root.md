# B2541: The roots of two disks that were made in the same second had one identity (fixed)

**Found by** independent testing.

**How it showed.** A job wrote to two local ext4 disks, as an installer makes them. A loss stopped the run with 65 for a file on the wrong disk, and `--if-taken redo` then ended with 0 and doubled lines.

**Cause.** A file's identity is made of its inode number, generation and time of birth. The root of every ext4 has inode 2 and generation 0, and `mkfs` gives it a whole second. So names on the second disk were looked for on the first.

**Fix.** On ext4 the identity includes `f_fsid`, which comes from the UUID. Two copies of one image have the same UUID too, so a job that changes both is refused, with `tune2fs -U random` as the cure.

**Not chosen.** The device number, which is also the `f_fsid` of XFS, may change at a reboot. XFS gives its root a finer time, and does not mount two copies of one image unless it is told to.

That refusal compared mount points, and missed a copy of the working directory's own disk. See [B3374](bug-3374-two-copies-of-a-disk.md).

**Tests.** `twin_disks.rs`.
