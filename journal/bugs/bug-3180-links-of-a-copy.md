# B3180, B3303: A move rewrites links that are not the job's (fixed)

**Found by** independent testing of moved runs. A copy changed the original's links through a linked directory, and a member's own link to the original was turned on itself.

**Cause.** Every link at a listed path was rewritten.

**Fix.** Only a link that lies beneath the copy, and still has the listed text, is rewritten. A directory with output that has become a link is refused.

**Test.** `a_copy_that_is_not_whole_is_refused_by_name_and_nothing_is_changed` in `tests/tests/lifecycle/moving.rs`.
