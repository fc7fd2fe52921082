# B675: A spare's true copy stops the run if nothing had been read from its directory (open)

**How it shows.** Every machine has the same `../data` on its own disk. One is lost before its ranks have read from there. They read the spare's copy, and the run stops
with 65 and names the file. That was so after a commit already, and since the fix of [B39](bug-039-spare-with-other-inputs.md) it is so before the first too.

**The cause.** What the lost machine had there is gone with it, so a true copy cannot be told from a stale one.

**Why it stays.** A machine cannot hash in advance all that its ranks might read. A survivor's copy proves nothing, since machines may have different files under one name, and
a spare that is a clone of that survivor would pass. Going on without a comparison is B39, which gave wrong results.

**The case** is `b675_true_copy_that_nobody_had_read.py`.

**Found by:** not recorded.

**Tried and undone.** Hashing the small directories beside the job's in advance made the case hold, and gave wrong results: see [B1913](bug-1913-advance-survey-grows-stale.md).
