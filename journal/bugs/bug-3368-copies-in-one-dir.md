# B3177, B3366, B3368: Copies take each other's state in one `--dir` (fixed)

**Found by** independent testing of moved runs. After a copy had finished there, the original deleted its own snapshots. A copy erased the ledger of an original that could not be read, and a member that was copied anew resumed from its predecessor's.

**Cause.** Copies share the job's number, by which the ledger and the list of ended jobs were matched. An error passed for an original that had gone.

**Fix.** Both are matched by the copy's own name too, which follows from its journal's identity. Another copy's ledger is dropped only if that has finished, or was suspended at this very path. Otherwise the command is refused.

**Test.** `copies_that_are_given_one_dir_in_turn_leave_each_others_snapshots_alone` in `tests/tests/lifecycle/moving.rs`.
