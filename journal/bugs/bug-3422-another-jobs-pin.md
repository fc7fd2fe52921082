# B3422: Two jobs that map one input stop each other (open)

**Found by** independent testing of programs and wrappers.

**How it showed.** After one job had ended, the other stopped with 65, or was refused, at a table that nobody had changed.

**Cause.** The other job's journal had made and removed a hard link. That leaves the trace of a hidden edit, and only this job's own links are accounted for.

**Fix.** None yet. It takes notes of links that all jobs can read.

**Test.** `open/b3422_another_jobs_pin_passes_for_an_edit.py`.
