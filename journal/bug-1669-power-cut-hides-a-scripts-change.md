# B1669: After a power cut, a script's change to a file of the job's is seen too early or undone (open)

**Found by** the generated cases of `tests/generated/product.py`.

**How it shows.** The lost work has written or renamed a file, or changed its mode, and a script changes that file around a power cut. The job ends with 0.
Of 89 cases with a script and a power cut, 37 were wrong, in one run each. Some of them have [B1668](bug-1668-commit-in-redone-work-ends-the-watch.md) too.

**Cause.** It has not been traced. The notes of the job's writes, and of its reads of its own files, are not synced, so most likely nothing says that the file has to be watched.

**Left open.** No fix has been tried. The cases are those with `power` that are recorded as `SEEN` or `FILES` in `tests/generated/product.txt`.
