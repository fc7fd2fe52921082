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

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](stated-identity-and-seals.md).
