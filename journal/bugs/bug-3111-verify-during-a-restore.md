# B3111: `verify` calls a sound archive lost during a restore (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** With `--store archive`, it returned 65 for a commit that was then restored.

**Cause.** A restore moves each piece to a new store, and `verify` looked again only after a newer commit.

**Fix.** It follows a piece for as long as that has moved since it was looked for.

**Test.** `a_piece_that_moves_is_followed_and_one_that_stays_damaged_is_not`.
