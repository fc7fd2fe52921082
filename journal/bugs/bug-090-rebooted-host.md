# B90: By ssh, a host that rebooted before its mounts were up was never called again

**How it showed.** Its sshd answered, the node could not enter the working directory, and that was the last call. Once more
hosts than `--spares` had done so, the command ended the job with 2.

**The cause.** Any farewell ended the line, and a refusal counted as a host that had been wrong from the start.

**The fix.** A host that has answered before is called again after a refusal, as after a broken line. The reason is given once.

**The test.** `a_host_that_comes_back_before_its_mounts_is_called_again` in `tests/tests/launch/ssh.rs`.

**What it cost.** Nothing.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.
