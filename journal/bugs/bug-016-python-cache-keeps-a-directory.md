# B16: Python's cache kept a directory through a rollback, and work was skipped

**How it showed.** A Python rank made a directory for each case unless that was there already, wrote a module into it, and imported that.
After a loss the directory stayed, empty but for `__pycache__`. The repeated work skipped the case, and the job ended with 0.

**The cause.** No journal records `__pycache__`, so the rollback took it for somebody else's, and kept the directory for its sake.

**The fix.** A directory that has to go, and in which only that cache is left, goes with it. The rollback and the cleaning of a machine's own
disk now share one function for this, `remove_unless_used`.

**The test.** `pythons_cache_keeps_no_directory_through_a_rollback_or_a_cleaning`, in `crates/node/files/tests/disks`.

**What it cost.** Nothing.

**Found by** the trial of real applications and tools, at 493d1ef.
