# B69: Files that travelled lost their group and access control list

**How it showed.** After a machine's loss another user could read a file with an access control list, a file of a
project's group, and a file in a private directory that only the first machine had.

**Cause.** A snapshot had only the mode of each file, and missing directories were made by the umask.

**Fix.** A snapshot has each file's owner, group and lists, and those of the directories above it. New files and
directories are their owner's alone until they get these, by the rule of [B63](bug-063-set-id-under-a-new-owner.md). A
file of another user's that is found at the name is replaced, and not filled.

**Test.** `files_that_travel_are_open_to_the_same_users_as_before` in `crates/node/files/tests/other_users`.

**Cost.** The list of files in a piece is version 2. Where the machines' groups differ, the group loses permissions.

**A directory that the next machine already has** keeps its own mode, unless the job has changed that. Its owner has set it up so, and a plain run on that machine would write into it just the same.

**Found by** the review of security, at 493d1ef.
