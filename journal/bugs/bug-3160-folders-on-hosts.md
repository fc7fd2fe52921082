# B3160: A run by ssh in one copy erases another's snapshots (fixed)

**Found by** independent testing of moved runs. Both directories had been copied from one.

**Cause.** The folders on the hosts follow from `hosts.name`, which was copied too.

**Fix.** `hosts.home` has the identity of the `--dir` that drew the name. A copy draws another.

**Test.** `only_a_copied_directory_gives_up_its_folders_on_the_hosts` in `run/moving/directory.rs`.
