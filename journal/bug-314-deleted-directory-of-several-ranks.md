# B314: Ranks that hold one deleted directory open no longer share it after a restore (open)

**How it showed.** In `files_at_random`, with seed 910959, three ranks held a deleted directory open. One made it read-only with `fchmod`, and
another's `fsetxattr` then succeeded, where the plain run's is denied.

**The cause.** A deleted directory has no name by which a second process could open it. So each restored rank makes and deletes one of its own.

**Not fixed, and not tried.** It can hold no files, so only its mode, times, attributes and locks are at stake. The ranks of a block could be
handed one descriptor. Ranks on several machines would have to open it by a name, which is removed when all are loaded.

**The test.** `tests/known-issues/limits/b314_deleted_directory_is_no_longer_shared.py`, which is expected to fail.
