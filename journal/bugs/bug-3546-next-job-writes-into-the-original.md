# B3546: A member's next job writes into the original (open)

**Found by** independent testing of moved runs.

**How it showed.** The original got its name back while a later job followed a pointer file. That job appended to the original, and ended with 0.

**Cause.** Each snapshot checks only the job's own old names, and not those that it has from an earlier job's note.

**Fix.** None yet.

**Test.** `open/b3546_next_job_writes_into_the_original.py`.
