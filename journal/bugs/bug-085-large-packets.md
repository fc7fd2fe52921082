# B85: A link that dropped only large packets hung the job

**How it showed.** With packets over 1,500 bytes dropped between two nodes, as by a wrong MTU, the job stood still beside an
idle spare. With no spare, not even a full cut was named.

**The cause.** Each time that the ranks' connection timed out, a new handshake of a few dozen bytes succeeded, and that
counted as being in touch.

**The fix.** The handshake that replaces a link is padded both ways to more than a jumbo frame, so it fails where the ranks'
messages do. Padding every handshake was tried first, and got no link through a path that resets connections early. The
coordinator warns of hosts that cannot reach each other even if it cannot move them.

**The tests.** `a_padded_call_fails_on_a_path_that_carries_no_large_packet_in_either_direction` in `switchboard`, and
`hosts_that_cannot_reach_each_other_are_named_even_with_no_spare` in the simulator.

**What it cost.** 10 kB each way whenever a link between two nodes' ranks is replaced.

**Found by** the review of the ranks, at 493d1ef.
