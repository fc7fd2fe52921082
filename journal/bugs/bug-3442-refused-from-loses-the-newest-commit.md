# B3442: A refused `--from N` on other nodes loses the newest commit (fixed)

**Found by** independent testing of the operator's commands.

**How it showed.** The archive was behind. After the refusal, the plain command on the first nodes resumed from the archive's snapshot without a word.

**Cause.** The new ledger was founded on the archive's commit before the rehearsal, and its note made the first nodes forget theirs.

**Fix.** It is founded on the note's newest commit, which only the going back gives up. Nodes that hold that commit resume from it, although their ledger has been superseded.
A commit that no note could be written for is still given up at once, with a warning.

**Test.** `tests/known-issues/fixed/b3442_refused_from_loses_the_newest_commit.py`.
