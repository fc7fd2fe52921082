# B3661: A copy crawls behind a queue that fills before its first bytes (fixed, never released)

**Found by** independent testing of [the copy's window](../the-copys-window.md).

**How it showed.** Another stream began on the link just after the snapshot. A copy that took 4 s without the window took over a minute, at 0.5 MB/s on each connection.

**Cause.** The round trip was that of the empty link, and every rate was measured behind the queue. So the window stayed at its least. The rule against starving compared the rate with the best one, which was no better.

**Fix.** A copy under 60 MB/s also tries larger windows, and keeps them for as long as they are faster.

**Test.** `nor_does_one_that_was_full_before_the_first_bytes_came`, on modelled links.
