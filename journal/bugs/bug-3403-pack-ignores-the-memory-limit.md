# B3403: `--pack` ignores the job's memory limit (fixed)

**Found by** independent testing of the core under faults.

**How it showed.** Under a control group's limit, as with Slurm's `--mem`, two ranks were packed onto a machine that held one. The kernel killed a rank in each of 16 restores, and the job ended with 137.

**Cause.** A node told the coordinator of the machine's memory, and not of the job's limit.

**Fix.** It reports the tightest limit that it is under, as `doctor` does. The restore then waits for a machine.

**Cost.** None.

**Test.** `fixed/b3403_pack_ignores_the_memory_limit.py`.

**The case had a race.** In one run of forty, the machine died in the middle of a sync, which rightly begins a restore before its loss is known. The case took that for packing, and gave no verdict.
It now fails on any restore that begins after the loss, and on any rank that starts.
