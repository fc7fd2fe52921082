# B96: On a network file system, the first write after a cut waits for some thirty requests (open)

**How it shows.** `the_pause_does_not_grow_with_the_ranks_on_each_client` fails in `make test-nfs`; see [nfs-in-guests](nfs-in-guests.md).

**The cause.** The first write makes its undo records one request after another, and the ranks of one client queue for them.

**Not fixed. What is left to try:** Make fewer requests.
