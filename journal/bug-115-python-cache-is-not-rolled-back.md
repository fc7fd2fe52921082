# B115: Nothing in a directory called `__pycache__` is rolled back (open)

**How it shows.** A log in such a directory has doubled lines after a loss, with exit code 0.

**The cause.** Python's caches are shared between jobs, so every path with that name in it is excluded.

**Not fixed. What is left to try:** Exclude only the files that Python itself writes there.
