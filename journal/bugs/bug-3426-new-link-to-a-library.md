# B3426: A hard link to a library stops a healthy job that was once restored (fixed)

**Found by** independent testing of programs and wrappers.

**How it showed.** Somebody cloned a Python environment by hard links. A job that had loaded it, and had long caught up after a restore, stopped with 65 at an "edit".

**Cause.** A restored rank hashed only the first 128 MiB of its mapped files, and the agent only those over 16 MiB. For the rest nothing could tell a link from an edit.

**Fix.** Libraries are hashed whatever is left of that budget.

**Cost.** A restore reads each of a rank's libraries once. That was not timed.

**Test.** `fixed/b3426_new_environment_stops_a_restored_job.py`.
