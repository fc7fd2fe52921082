# B913: With a site's etcd, machines that have left an unfinished job return its 0 for the next segment

**How it showed.** A job was interrupted with Ctrl-C on two machines, and finished on two others from its archive. The next segment was given to the first two. They ran nothing and returned 0,
with a warning that the job had ended while they were away. By the code, the same follows a kill or exit code 69.

**Cause.** As in [B857](bug-857-suspended-machines-return-anothers-0.md), whose fix covers only a suspension. Such a machine looks like one that was down at the end and is owed the job's code.

**Left open.** Choosing the other way would bring [B910](bug-910-late-spare-runs-the-job-again.md) to every machine that reboots. Only the company that it finds can tell the two apart, and that was not built.
The case is `b913_interrupted_machines_return_anothers_0.py`.

**Found by** an independent tester who attacked the fix of B857.

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](../stated-identity-and-seals.md).
