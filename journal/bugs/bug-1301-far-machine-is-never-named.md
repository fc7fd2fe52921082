# B1301: A machine whose round trip exceeds 1 s is never called slow, and keeps its ranks (fixed)

**Found by** independent testing of the core.

- **Promise.** Q57, Q58, P22.
- **How it shows.** One of three working machines gets 600 ms of delay each way. For 150 s the job runs at 2% of its pace beside two healthy spares. There is no `node_slow`, no warning and no move,
  and `status` says goodput 99.6%. The result is right. The machine echoes heartbeats, so it is not lost either: between about 1 s and 3 s of round trip, nothing acts.
- **How often.** 3 of 3. **Control** (200 ms each way, which is less bad): named after 13 s, and left after 45 s; HELD, 1 of 1.
- **Trigger.** One ordinary fault: a bloated queue on a congested link. It is kin to B1208 (loss), but has another cause, which B1208's fix (the share of slow probes) would miss.
- **Cause.** `crates/node/agent/src/rates/link.rs`: `Peer::probe` gives up after `ROUND` (1 s), and returns `None` unless `echoed > 0`. `probe_for_ever` takes `None` for "cut, and not slow" and wipes the readings,
  so the node reports no link rate, and `coordinator/outliers.rs` passes over it.

**Fix.** After a round with no echo, or a late one, the next probes wait up to 12.9 s for their connection, and as long for the first byte. A link that carries nothing still gives no reading.

**Cost.** Such a machine is named later than others: after three calls and probes, each of several round trips.

**Test.** `a_link_whose_round_trip_is_longer_than_a_round_is_slow`. The case was not run again on a cluster, because `tc` refused `netem`.
