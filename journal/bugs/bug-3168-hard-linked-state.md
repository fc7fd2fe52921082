# B3168, B3174: A copy uses the original's ledger or archive (fixed)

**Found by** independent testing of moved runs. One copy's `.cutline` consisted of hard links. Another took the archive of an original that had been renamed, and emptied it at its end.

**Cause.** Only the job's own files were checked for links, and a free old name passed for an original that had gone.

**Fix.** Both are refused. Only a renamed run, a backup at its old path, or `--resume` takes over what lay outside the directory, and only if the original does not lie beside its old name. Nothing that lies in another copy is taken over.

**Test.** `a_copy_that_is_not_whole_is_refused_by_name_and_nothing_is_changed` in `tests/tests/lifecycle/moving.rs`.
