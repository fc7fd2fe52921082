# B3255: A job that a deferred command had submitted lost its `$TMPDIR` (fixed)

Independent testing of a lab's batch jobs, by a model, found this. It was deleted when the first job ended.

**Cause.** The command inherited the ranks' private `$TMPDIR`, and the step's variables of Slurm.

**Fix.** It gets the machine's `$TMPDIR`. Scripts and commands get the batch script's variables, which the command passes to its step.

**Test.** That of B3254, and the system test of B3102.
