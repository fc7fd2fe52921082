# A copy on one peer, or spread over several

**Problem.** A node's whole piece goes to one peer, and a restore takes it from one. Several might be quicker.

**Measured** with the real store and its copies, but without the coordinator: `crates/node/store/examples/spread.sh` in
`7aba6a7`. Five network namespaces hang on a bridge by links of 1 Gbit/s each way. Four nodes copy 192 MiB each, all at
once, to one neighbour or a third to each of three. Then a spare fetches one node's. One run each, in seconds:

| | All copies made | The spare has fetched | Copies, node 1 at 250 Mbit/s | Fetch, likewise |
|---|---|---|---|---|
| One peer | 1.86 | 1.72 | 6.98 | 6.73 |
| Three peers | 2.14 | 1.72 | 6.97 | 2.23 |

Every node sends as much as it takes, and a spare has one link, so on equal links spreading gains nothing. It does not
even help a commit past a slow node, whose own state must still leave it. It helps only a restore from a slow holder.
Against that, any two of four machines would then lose a commit, instead of two neighbours: spread over k peers, a
double failure is k times as likely to be fatal.

**Chosen:** one peer. A slow one is routed around, as before: a copy that takes three times as long as the others gets
a second beside it, and that peer is avoided. A restore from a slow holder still waits for it.
