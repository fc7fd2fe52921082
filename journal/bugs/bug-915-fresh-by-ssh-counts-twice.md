# B915: By ssh, `--fresh` counted again for hosts that came back empty

**How it showed.** A job with no archive was started with `--fresh`. After a commit all hosts came back with empty directories, while the command lived. They began anew among the job's own files, and it ended with 0.

**Cause.** The command calls a host again with the same words, so what [B850](bug-850-ssh-host-acts-as-fresh.md) left to `--fresh` was done to this very job.

**Fix.** The hosts are told of `--fresh` only until a rank has started. The run then stops with 65.

**Test.** `fresh_does_not_count_again_for_hosts_that_come_back_empty`, in `ssh`.

**Cost.** The first message to a host has one more field.

**Found by** an independent tester who attacked the fix of B850.
