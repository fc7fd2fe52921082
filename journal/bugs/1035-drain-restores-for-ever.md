# B1035: A drain with no fit spare restored the job for ever

**How it showed.** Of 25,000 simulated seeds with slow machines, three never committed again: 2009007582, 2009022162 and 2009024712. Each went through hundreds of restores, four a second, with no warning.

**Cause.** `drain` stopped the ranks as soon as any node was idle. The restore then chose the hosts by other rules, and prefers a drained node to a spare that is slow, hangs or lacks processor features.
So the ranks came back to where they were, the request still stood, and they were stopped again. Ending the command did not withdraw it.

**Fix.** The ranks are stopped only if the restore's own plan takes them all off that node. Until then the job runs on, a warning says so once, and the command says what it waits for.

**Not chosen.** The restore could prefer a slow spare to a drained node. That would move a healthy job onto a disk that may take hours to load it, and does nothing for a spare with an older processor.

**Tests.** The two `a_drain_leaves_the_job_running_...` in `tools/sim/tests/promises/requests.rs`, and the three seeds.
