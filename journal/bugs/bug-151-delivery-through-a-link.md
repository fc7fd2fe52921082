# B151: A file that was delivered again was written through a colleague's link

**How it showed.** The model read and removed `inbox/command`, which a colleague supplied. During the redone work they
made `inbox` a link to a private directory of the user's. The rank created their file there.

**Cause.** The replay of [B21](bug-021-redone-work-reads-other-inputs.md) created the file by the path that the program had
named.

**Fix.** It is created through a descriptor of its directory. That must be where the file had been read, or be reached by
no link that another user could have put there.

**Test.** `a_command_is_not_delivered_again_through_a_link_that_has_taken_its_directorys_place` in `redone_inputs.rs`.

**Cost.** None.

**Found by:** not recorded.
