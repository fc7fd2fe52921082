# B3173: Another user's link makes `--fresh` discard a different job (fixed)

**Found by** independent testing of the operator's tools, in a sticky directory.

**Cause.** The link that leads a moved command to its default archive was read without a look at its owner.

**Fix.** Only the user's own link is followed. Any other stays in the path, which is then refused. The command's other uses of `readlink` already checked the owner.

**Test.** `only_the_users_own_link_leads_to_another_archive` in `run/moving/commands.rs`.
