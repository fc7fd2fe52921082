# B29: A commit that was only in memory was called saved

**How it showed.** With `--dir` on tmpfs, `status` said "saved ... 2 copies". Under Slurm the default is `$TMPDIR`, which often is one.

**Cause.** Only `doctor` looked at the kind of file system.

**Fix.** `run` refuses a `--dir` on tmpfs or ramfs with 2, unless it is given `--allow-memory-store`. `status` then says that a commit survives
the loss of a machine but no power cut, whichever node's store it is. Where cutline chooses the directory, under Slurm and ssh, it takes
`/var/tmp` if `$TMPDIR` is in memory and that is not. `doctor`'s trial and `bench` pass the option, since they keep nothing.

**Test.** `a_store_in_memory_is_refused_unless_asked_for_and_status_says_what_it_survives`, in `tests/tests/cluster/identity.rs`.

**Cost.** Diskless machines need the option.

**Memory that looks like a disk.** zram and RAM disks are now recognised by sysfs, also under a partition or a volume, and so is an overlay whose upper layer is in
memory (`node/volatile.rs`, with its tests, which use a made-up sysfs). The archive is not checked, since a commit does not depend on it.

**A loop device** is judged by where its file lies, which sysfs names. The test is `a_store_on_a_loop_device_is_refused_if_its_file_is_in_memory`.
That first refused trials which have all their disks as images in memory, such as the first reproducers of B1160 to B1165, and which 882756b8 ran. No `--dir` could carry those through a power cut, so such a `--dir`
is let in if the working directory is on such an image too. `status` still says that its commits survive no power cut.

**A hidden upper layer.** In a container, the path of an overlay's upper layer is the host's, and cannot be looked at. So the overlay itself is asked: a page of a file without a name is
written and synced, and if it is still dirty, there was no disk to write it to. The sync is `msync`, which reaches the disk below a `volatile` overlay too. A file system that keeps blocks in reserve is not asked,
since an ext4 with `data=journal` may leave pages dirty. By hand, overlays on tmpfs and ramfs were refused, and those on ext4, XFS and btrfs were let in, `volatile` or not.
It costs a few syncs at the start on an overlay, and none in `status`. The case is `fixed/b029_hidden_upper_layer_in_memory.py` among the known issues.

Before Linux 6.10 an overlay has no files without a name, so that file then has a name for an instant. No such kernel was at hand to try it.

**A hidden loop file.** Such a device writes its pages as a disk does, so nothing shows where they go. A `--dir` on it is refused without `--allow-memory-store`, and the message says that the file may be
in memory. It is let in if the working directory is on such a device too, as in a container that has no other disk. A default `--dir` avoids such a `$TMPDIR`. A file that
the user may not look at is judged by the nearest directory above it. The case is `fixed/b029_hidden_loop_file_in_memory.py`.

**Found by** the review of commits, at 493d1ef.
