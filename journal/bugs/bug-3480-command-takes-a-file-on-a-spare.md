# B3480: A deferred command that took a file on a spare stopped the run (fixed)

A model found this while it fixed B3102, by running a packer and a chain of deferred commands through random faults on own disks. Four runs of the first five with a lost machine stopped with 65, and blamed another program.

**Cause.** A spare knows nothing of what the lost work has used, so it guards every file that it has been brought, until the next snapshot. A command that is due at once came sooner.

**Fix.** A command's start ends that guard. Files that the lost work is known to have used stay guarded.
The same runs showed that a file which the command had made there passed for an input that the first machine had lacked, and cost the spare. The check of inputs now knows the commands' files.

**Test.** `a_command_may_take_a_file_that_has_just_come_to_a_spare`.
