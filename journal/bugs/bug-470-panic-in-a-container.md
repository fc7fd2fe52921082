# B470: The command crashed at once in a container

**How it showed.** `unshare --pid --fork --mount-proc cutline run` panicked before it had started anything, in a build with debug assertions.

**The cause.** A chain's next command is known by its process group. The kernel gives 0 for a group that began outside the process namespace, and rustix's
`getpgrp` takes it for granted that it does not.

**The fix.** The number comes from libc. Such a group has no name, so only the time since the last job's end tells that a command is a script's next.

**The test.** `a_command_runs_in_a_container_although_its_process_group_began_outside`, in `rerun`.

**Cost.** None.

**Found by:** not recorded.
