# B3403: `--pack` ignores the job's memory limit (fixed)

**Found by** independent testing of failures of machines and networks.

**How it showed.** Under a control group's limit, two ranks were packed where they did not fit. The kernel killed them sixteen times, and the job ended with 137.

**Cause.** A node reported its machine's memory.

**Fix.** It reports the tightest limit that it is under.

**Test.** None in the project, since it takes a control group for each machine.
