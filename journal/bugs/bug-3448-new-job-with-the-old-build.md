# B3448: After a refusal and an upgrade, the next job runs with the old build (open)

**Found by** independent testing of the operator's tools.

**How it showed.** Another command in the same `--dir` began a new job with the stored build.

**Cause.** A refused job's label has no exit code, so every command is handed over.

**Fix.** None yet.

**Test.** `open/b3448_new_job_runs_with_the_old_build_after_a_refusal.py`.
