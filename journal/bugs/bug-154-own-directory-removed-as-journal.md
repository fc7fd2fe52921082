# B154: A directory of the user's that a colleague gives the journal's name is removed

**How it showed.** In a working directory that a group could write to, a colleague renamed the user's private `thesis` to
`.cutline-JOB`. The job ended with 0, and removed it with all that it held. The colleague could not have done that.

**Cause.** A journal is known by its name, its owner and its mode, and any private directory of the user's passes.

**Fix.** A journal is removed whole only if it bears a mark that it was empty when the job took it (`crates/node/undo/src/removal.rs`). From any other
directory only names are removed that a journal has, and that no person would choose: `epoch.7.3`, or a hash. The parts with plain names, such as `inputs` and `disk`, are cleared in the same way, also while the job runs. It works through a descriptor
of each directory that it has listed. Whatever is left stays, as `.cutline-JOB.NODE`, and a warning names it. The same holds for that interim name, and
for `cutline-JOB` in `$TMPDIR`, of which only the journal and the blocks' numbers go.

The mark is made through the descriptor by which the directory was seen to be empty, so an exchange cannot earn it. The names are needed too, since a
journal that has been deleted is made anew by whoever writes next, without the mark.

**Test.** `a_directory_of_the_users_that_is_given_a_journals_name_loses_nothing` in `crates/node/files/tests/other_users`.

**Cost.** A new kind of name in a journal has to be added to that list. Otherwise a journal without the mark is left behind, with a warning.

**Found by:** not recorded.

The case that shows what is left is `b154_directory_is_given_the_name_of_dir.py`.

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](../stated-identity-and-seals.md).

**Another job's directory.** That has a seal too, so it was emptied if it was given the name of this job's `--dir`. A job has no number yet when it takes `--dir`, and the first release made no seal. So the command pins the directory itself: it keeps it open,
and hands its device and inode to its nodes. Each walk through that name in `crates/node/private` checks the descriptor from which it goes on (`pin.rs`), which covers writing as well as removing. Another directory passes only if it has no
`lock`, which every job's has, since a wiped `--dir` is made anew. The seal in `$TMPDIR` and the journal's mark now hold the job's number, and the removal at the end reads them through its own descriptor.

The tests are `another_jobs_dir_that_is_given_the_name_of_this_ones_loses_nothing`, and the two unit tests whose names end in `given_this_ones_name_stay` and `_stays`.

**The limit.** If the exchange comes before the command starts, the name is all that says which directory is meant, and `--fresh` empties it as `rm -r` would. The command and the disk are exactly as if the user had renamed it.

**Another job's journal.** A running job trimmed its journal by name, so another job's that was given the name lost undo records. A trim and a rollback now work through one descriptor, and
read the mark through that first. The test is `a_commit_trims_nothing_from_another_jobs_journal_that_is_given_the_name`.
