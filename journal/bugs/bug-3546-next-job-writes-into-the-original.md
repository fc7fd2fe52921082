# B3546: A member's next job writes into the original (fixed)

**Found by** independent testing of moved runs.

**How it showed.** The original got its name back while a later job followed a pointer file. That job appended to the original, and ended with 0.

**Cause.** Each snapshot checks only the job's own old names, and not those that it has from an earlier job's note.

**Fix.** The old names belong to the directory. Every node reads the note itself, and treats those names as it does the job's own: in the checks, and in the links that a rank makes.

**Test.** `the_old_names_belong_to_the_directory_and_its_links_go_by_none_of_them` in `tests/tests/lifecycle/moving.rs`, and `fixed/b3546_next_job_writes_into_the_original.py`.
