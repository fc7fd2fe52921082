# B1016: A link with 3 s of delay costs a restore (fixed)

**Found by** reading the code for the bugs of the [work that did not land](../work-that-did-not-land.md).

**How it showed.** All that one machine sent was delayed by seconds, which is less than the failure timeout. A rank's first message for it never arrived, and after ten seconds the job went back to its last commit.

**Cause.** The link broker gave a connection 1.5 s and then began another, so as to see soon that a cut has healed. No link could open over a longer round trip.

**Fix.** It still tries every 1.5 s, but earlier tries go on for 4.3 s. The handshake gets its two round trips on top of its five seconds. Doubling the patience would have delayed the end of a cut.

**Cost.** Three sockets for a call to a machine that does not answer, where it was one. A machine whose round trip stays above 3 s holds no lease, and is still replaced.

**Test.** `b1016_slow_link_costs_a_restore.py`, with 2 s.
