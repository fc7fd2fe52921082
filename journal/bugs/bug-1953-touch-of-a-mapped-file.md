# B1953: `touch -m` of a mapped file stops the next restore (open)

**Found by** independent testing of the fix for B1030, which brought it.

**Cause.** The kernel reports a change of `mtime` alone as a write, and the watch on mapped files believes that.

**Fix.** There is none by events. `touch -m` and a write of one byte were both seen to raise `OPEN`, `MODIFY` and `CLOSE_WRITE`, and to move both times, and the job's stores hide whether a byte has changed.
A `touch` of any other unsettled output stops a restore too. The watch stays, since without it a script's write is undone in silence. `--if-taken redo` goes on.

**Test.** `open/b1953_touch_of_a_mapped_file_stops_the_run.py` among the known issues.
