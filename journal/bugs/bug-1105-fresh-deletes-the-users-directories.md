# B1105: `--fresh` deletes the user's own directories in the archive (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** The directory given as `--archive` had the user's `block-means/`, `printed/` and `claim-forms/`. `--fresh` removed all three, said nothing, and returned 0.
A file `note-to-self` there stopped all archiving, in silence.

**Cause.** The archive's names were matched by their beginnings, and `--fresh` removed whole trees.

**Fix.** `archive/names.rs` alone says which names are cutline's, by their exact form. In a store, in `printed` and in `cutline-runtime`, only a directory that is named
after a job is removed. So the user's files stay even in a directory called `block-1`.

**The same mistake elsewhere.** A new job removed whatever began with 16 hexadecimal digits in `printed`, and `claim-2026/1` passed for a claim. Both use the same rule now.

**Options.** A seal, as `--dir` has, would refuse directories that work today, and the archives of earlier releases have none.

**Cost.** `--fresh` leaves the empty stores, each with its lock file.

**Test.** `the_users_files_are_neither_discarded_nor_taken_for_notes_or_claims`.
