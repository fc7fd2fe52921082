# B442: A static child was forgotten, and a notice ended its work for good

**How it showed.** A static converter ran for long, and other commands were started beside it. The batch system's signal ended the converter, and the
job ended with 0 and an empty result.

**Cause.** [B41](bug-041-notice-gets-through.md) notes such a child in one of 256 slots, by its id. Every miss in a search along `PATH` is noted in the same way
for a moment. So one command in 256 took the converter's slot, and then cleared it.

**Fix.** A slot that two processes want at once is marked as crowded until the next cut, and whoever belongs there counts as unguarded.

**Test.** `a_static_child_is_not_forgotten_for_the_commands_that_run_beside_it`, in `tests/tests/launch/notice.rs`.

**Cost.** If the notice comes before that cut, the rank goes back to its last commit, though the child may have ended in time.

**Found by:** not recorded.
