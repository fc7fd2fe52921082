# B975: Redone work once took a file that only the job writes for edited

**How it showed.** In seed 94037, after a power cut, a rank stopped with 65, saying that a file that it had read had just been edited in place. The same command went on, and ended right.

**Cause.** The job overwrote a file that it had open for reading, and removed it. A commit dropped the records of that, and the lists of outputs go by name. That seed's program is lost, so it may have come by another route.

**Fix.** Before each commit, the watch ends for the files that the job has written. The test is in `redone_uses`.

**Found by** an independent tester, with the extended check of the promises.
