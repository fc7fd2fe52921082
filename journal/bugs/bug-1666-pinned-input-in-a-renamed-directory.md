# B1666: After a power cut, an open input passes for changed once the job renames its directory (fixed)

**Found by** the random program of `tests/generated/wander.py`, seed 5081.

**How it showed.** A job that was alone used the input under its new path, and stopped with 65: "has been changed since, and a machine has failed before it had synced its last notes".

**Cause.** The snapshot's pin had moved the file's time of change. The note that says so holds only under the path at which the file was pinned.

**Fix.** Below a directory that the job has renamed, it holds under any path. That costs nothing outside a gap in the log of reads.

**Test.** `b1666_pinned_input_in_a_renamed_directory.py`.
