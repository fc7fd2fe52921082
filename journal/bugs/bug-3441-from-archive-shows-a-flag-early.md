# B3441: After `--from archive`, a rank sees another's flag before it is made (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** A rank was shown `ready` before the other had made it again, read half a file, and the job returned 0.

**Cause.** That of [B3440](bug-3440-going-back-replays-an-abandoned-file.md).

**Fix.** That of B3440.

**Cost.** None.

**Test.** That of B3440.
