# B120: `verify` and the events could say something untrue for a moment

**How it showed.** The check of the promises saw each once. `verify` returned 65 for a healthy job while its nodes were joining after a suspension (seed 28011). A coordinator that had been replaced because its disk hung announced its old snapshot as started when the disk came back (seed 28103).

**The cause.** A ledger that is founded on the archive names no holder of a piece until one has fetched it, and `verify` took that for a loss. A node wrote each event to its own log before it announced it, and that write hung.

**The fix.** `verify` reads such a piece in the archive. A node announces all the events that are due before it does anything else.

**The tests.** `a_snapshot_that_is_yet_to_be_fetched_from_the_archive_is_verified_there` in `archive.rs`, and `a_coordinator_whose_disk_has_hung_announces_nothing_of_its_old_term_afterwards` in `hangs.rs`.

**Cost.** None that we know of.

**Found by** the check of the promises.
