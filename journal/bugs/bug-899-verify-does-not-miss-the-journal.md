# B899: `verify` says that all is well although the undo records are gone

**How it showed.** With `ARCHIVE/journal` deleted, `cutline verify --dir ARCHIVE` said "all is well" and returned 0. The resume stopped with 65.

**Cause.** It looked only at the pieces.

**Fix.** For a job on one machine that is not running, it also looks for the journal, and returns 65 if that is gone. It does not read the records, or look for a cluster's journal. The rollback checks those before it changes a file.

**Test.** `verify_misses_the_undo_records_that_a_resume_would_miss`, in `tests/tests/cluster/identity.rs`.

**Cost.** None.

**Found by** an independent tester.
