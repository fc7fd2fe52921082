# B1668: After a commit in the middle of redone work, a script's change is seen too early (open)

**Found by** the generated cases of `tests/generated/product.py`.

**How it shows.** A script has seen step 2 of work that is then lost. A commit comes before the redone work has caught up, and then the script changes a file that the job has handled.
Redone step 2 or an earlier one sees that, and the job ends with 0. Without a power cut, 16 of 63 such cases were wrong, in one run each.

**Cause.** It has not been traced. Most likely the commit ends the watch on the job's own files, though lost work is still to be redone.

**Left open.** No fix has been tried. The cases are those with `committed` that are recorded as `SEEN` or `FILES` in `tests/generated/product.txt`.
