# B3543: A run below a colleague's link cannot be renamed (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** Every link in the old path had to be the user's.

**Fix.** One above the name is refused only where anybody could have made it.

**Test.** `a_colleagues_link_is_followed_above_the_old_name_unless_anybody_could_have_made_it` in `run/moving/old_names.rs`.
