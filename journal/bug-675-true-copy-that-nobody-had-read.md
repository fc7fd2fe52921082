# B675: A spare's true copy stops the run if nothing had been read from its directory (partly fixed)

**How it shows.** Every machine has the same `../data` on its own disk. One is lost before its ranks have read from there. They read the spare's copy, and the run stops
with 65 and names the file. That was so after a commit already, and since the fix of [B39](bug-039-spare-with-other-inputs.md) it is so before the first too.

**The cause.** What the lost machine had there is gone with it, so a true copy cannot be told from a stale one.

**Why it stays.** A machine cannot hash in advance all that its ranks might read. A survivor's copy proves nothing, since machines may have different files under one name, and
a spare that is a clone of that survivor would pass. Going on without a comparison is B39, which gave wrong results.

**Fixed in part.** Before the first commit, the small directories beside the working directory are hashed in advance, as B39 describes. They are not put into the snapshots' inventory, since another job's output
there would be hashed at each snapshot.

**The case** is `b675_true_copy_that_nobody_had_read.py`, whose form `crowded` still fails.

**Found by:** not recorded.
