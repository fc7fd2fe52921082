# B1300: A slow ledger hides a death (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** While a site's etcd answered 1.3 s late, the job ran and committed, but no dead machine was given up and no coordinator replaced.

**Cause.** Silence counts against others only during unbroken contact with the ledger. The break was measured from the sending of one request to the answer of the next, which is two round trips.
Above 1.2 s each, every answer began the contact anew.

**Fix.** It is measured from answer to answer, and may be as long as a lease. Leases still count from the sending.

**Cost.** No more work is done.

**Left.** No warning says that the ledger is slow.

**Test.** `a_ledger_that_is_slow_but_answers_hides_no_death`.
