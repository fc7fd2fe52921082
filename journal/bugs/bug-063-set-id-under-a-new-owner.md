# B63: A rollback made another user's set-user-ID program the job's user's

**How it showed.** A colleague left a file with mode 4755 under a name that the program removes. After a rollback it had
their bytes, that mode, and the job's user as its owner.

**Cause.** The records had a file's mode and group but not its owner, and the whole mode was set on the new inode.

**Fix.** Mode, owner and group are recorded and set together (`Rights::give_to`), for a rollback and for files that
travel. Root gives the file to its old owner. If the owner or the group cannot be set, a file loses both set-ID bits; if
the group cannot, the new group gets no more than all others had.

**Test.** `a_colleagues_set_id_program_does_not_come_back_as_the_users` in `tests/tests/launch/security.rs`, and
`a_set_id_program_that_root_makes_again_keeps_its_owner` in `crates/node/files/tests/other_users`.

**Cost.** Undo records have one more field. A colleague's file that is made again may have a narrower mode than before.

**Found by** the review of security, at 493d1ef.
