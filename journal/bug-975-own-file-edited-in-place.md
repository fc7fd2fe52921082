# B975: Redone work once took a file that only the job writes for edited (open)

**How it showed.** In seed 94037, after a power cut, a rank stopped with 65, saying that a file that it had read had just been edited in place. The same command went on, and ended right.

**Cause.** Not known.

**Left open.** It was seen once, and has no case.

**Found by** an independent tester, with the extended check of the promises.
