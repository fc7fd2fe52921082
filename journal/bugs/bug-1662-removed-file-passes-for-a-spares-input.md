# B1662: On a spare, the job's own file passes for an unlisted input once it is removed (fixed)

**Found by** the random program of `tests/generated/wander.py`, seeds 95 and 115.

**How it showed.** Ranks that had moved read their own file through a link to its directory, and removed it. The spare was left out, or the run stopped with 65: "lies in a directory that was not listed".

**Cause.** The path is judged at the next snapshot. If it led nowhere by then, none of its links was resolved.

**Fix.** As much of it is resolved as exists. That costs nothing.

**Test.** `the_jobs_own_file_that_it_reads_through_a_link_and_removes_is_no_input_of_the_spares`.
