# B2781: The second copy delays the ranks' messages (fixed)

**Found by** a run on separate machines that had a core for each rank.

**How it showed.** While the second copy travelled, ranks waited for up to seconds, and kept a fifth to a half of their pace.

**Cause.** TCP sends until the queue before the slowest link is full. The ranks' messages waited in that queue, and some were dropped from it.

**Fix.** The receiver [bounds the bytes in flight](../the-copys-window.md). An earlier attempt, which [paced the sender](../copies-delay-messages.md), had failed.

**Test.** `a_window_bounds_what_is_in_flight_but_not_what_waits_to_be_read` on a real socket, and the tests of `window/size.rs` on modelled links. The pause itself is held by the benchmark of links.
