# B2832: On a file server, a redone `chmod` undid a script's

**Found by** the generated cases of `tests/generated/product.py --server`.
**How it showed.** A script made a file executable after the rollback, and the redone work then repeated its own `chmod`. The job ended with 0 and the job's mode.
**Cause.** The guard did not compare the mode of a file to which the job had given one, although each such call notes what it has found and left.
**Fix.** What each call has found, and the present mode, must be the rollback's or one that a call has left (`has_other_labels` in `judge/looks.rs`). If several processes make such calls, one of them must have found the rollback's.
**Tests.** `fixed/b2832_redone_chmod_undoes_a_scripts_on_a_server.py`, and `redone_work_does_not_set_a_mode_over_a_scripts` in `files/tests/taken/rests.rs`.
