# B443: A user's file with sixteen digits in its name passed for a journal's

**How it showed.** A directory of the user's was given the journal's name, as in [B154](bug-154-own-directory-removed-as-journal.md). It held
`state.1700000000000000.nc`, named after a time in microseconds, and was removed with it.

**Cause.** Any name counted as a journal's that had a word of sixteen hexadecimal digits anywhere in it.

**Fix.** At the top of a journal, and in `inputs`, only the forms count that cutline makes, such as `own.HASH` and `HASH.7`.

**Test.** `a_users_file_whose_name_has_something_like_a_hash_is_no_part_of_a_journal`, in `crates/node/files/tests/other_users`.

**Cost.** A new name with a hash at the top of a journal has to be added to the list too.

**Found by:** not recorded.
