# B310: `cutline suspend` also suspended the next command

**How it showed.** A script starts the job again as soon as `cutline run` has returned 75. Now and then the new command
returned 75 too, at once.

**The cause.** `suspend` waits until the lock of `--dir` is free, and meanwhile repeats its request at every node that it
finds, since a node may die with it. It looks every 20 ms. If the next command had taken the lock between two looks, that
one's nodes got the request. `snapshot`, `drain` and `prune` went on in the same way.

**The fix.** A request is for one command. Each `cutline run` makes the lock file a byte longer before it opens a socket.
The asking command holds the file open, and takes another length for the end of the command that it has asked.

**The test.** `a_suspension_does_not_reach_the_next_command` in `tests/tests/lifecycle/commands.rs` stops `suspend` from the snapshot
until the next command has restored the job. Without the fix it fails.

**What it cost.** Nothing.

**Found by:** not recorded.
