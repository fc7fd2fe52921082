# B61: Any user of a node could read and replace the ranks' `$TMPDIR` files

**How it showed.** Another user made `$TMPDIR/cutline-JOB` while the job was suspended. The resumed job kept its files
there, and ended with 0 and a planted result. An empty file in the place of the link `/tmp/cutline-JOB-tmp0` ended the
job with 65, although two spares were idle.

**Cause.** The rollback did refuse the directory, but every failure of the temporary directory's rollback was forgiven.
The link's failure counted as transient.

**Fix.** A node claims the directory when it joins the job, and takes a name with a random part if the usual one is
somebody else's (`cutline_private::claim`). Nodes need not agree on it: the files come from the snapshot, and removal
finds all such directories. It is checked again before a block is begun or loaded. If that fails, or the link's name is
taken, the machine is left out. Removal no longer changes modes through links, and copes with its own interim name being
taken.

**Test.** `temporary_files_get_another_directory_if_the_usual_name_is_taken` and
`a_machine_is_left_out_if_a_temporary_name_is_taken_that_can_no_longer_change`, in `crates/files/tests/other_users`.

**Cost.** Spares have an empty directory in `$TMPDIR` too.

**Left open.** The link's name is in the ranks' memory, so whoever takes it on every machine makes the job wait. A
program that has resolved the link, and remembers the result, goes on using the usual name after another user has taken
it.
