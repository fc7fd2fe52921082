# B3161, B3178: A run that is unpacked at its old path is lost, or doubles lines (fixed)

**Found by** independent testing of moved runs. A suspended run was packed, removed and unpacked.

**Cause.** A move was recognised by the path alone.

**Fix.** It is recognised by the identities of the directory and its journal.

**Test.** `a_run_that_is_put_back_at_its_old_path_goes_on` in `tests/tests/lifecycle/moving.rs`.
