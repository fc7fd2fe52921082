# B2780: After a power cut of 500 machines, two coordinators lose the ledger (open)

All 497 machines of one core were started again within 5 s. The first coordinator was elected 5 s after the last start, said 8.5 s later that it could not reach the ledger, and was replaced. The second did the same after 12 s.
The third restored the job, 59 s after the last start, and gave up one more live machine on the way. The result was right. The first start of the same job took 12 s.

**The cause is not traced.** The two coordinators' logs were too large to collect. Our guess is [the starved coordinator](../busy-coordinator.md) again: it answers 497 first calls, on a core that it shares with the scrub of its store
and perhaps with an etcd voter. The simulator has a cost for each call, but its ledger is never slow, and it restarts 1,000 machines within 30 s. There is no test.
