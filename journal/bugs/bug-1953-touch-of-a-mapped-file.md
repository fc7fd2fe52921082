# B1953: `touch -m` of a mapped file stops the next restore (open)

**Found by** independent testing of the fix for B1030, which brought it.

**Cause.** The kernel reports a change of `mtime` alone as a write, and the watch on mapped files believes that.

**Fix.** None has been built. The watch stays, since without it a script's write is undone in silence.

**Test.** `open/b1953_touch_of_a_mapped_file_stops_the_run.py` among the known issues.
