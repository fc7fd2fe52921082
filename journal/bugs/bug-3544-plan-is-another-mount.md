# B3544: Under `plan`, the working directory is another mount (open)

**Found by** independent testing of moved runs.

**How it showed.** A wrapper that hard-links an input from the same disk fails, where d929322e answered.

**Cause.** The copy is mounted over the directory, and the kernel refuses links between two mounts.

**Fix.** None yet. The old trial could overwrite the real results, which was worse.

**Test.** `open/b3544_plan_makes_the_directory_another_mount.py`.
