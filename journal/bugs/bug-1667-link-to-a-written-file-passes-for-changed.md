# B1667: After a power cut, a link to a file that the job has written passes for changed (fixed)

**Found by** the random program of `tests/generated/wander.py`, seed 5081.

**How it showed.** A job that was alone appended to an input, and ran `cp -a` on a symbolic link to it. It stopped with 65: "has been changed since, and a machine has failed before it had synced its last notes".

**Cause.** For `readlink` too, the link's target was held against its baseline. But the use was of the link, which was not the job's own, so nothing explained the difference.

**Fix.** A call that reads, renames or removes the link itself is judged by the link alone. That costs nothing.

**Test.** `b1667_link_to_a_written_file_passes_for_changed.py`.
