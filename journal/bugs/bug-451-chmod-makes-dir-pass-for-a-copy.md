# B451: After `chmod -R`, the `--dir` of a killed job is taken for a copy

**How it showed.** A job on one machine with no archive was killed, and `chmod -R` went over its `--dir`. The same command stopped with 65. The commit was intact.

**The cause.** The fix of [B40](bug-040-old-copy-of-dir.md) knows the original by the time at which one of its files last changed. A new mode, owner or hard link changes that too.

**Left open.** `cp -a` of an old backup over the directory leaves that file's inode, birth time, contents and modification time as they were, just as `chmod` does. To
go by any of those would let that backup through, and double the output. The stop is the lesser harm. Its message now names this cause, and the mark whose removal
lets the job resume. The case is `b451_chmod_makes_dir_pass_for_a_copy.py`.

**Found by:** not recorded.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).
