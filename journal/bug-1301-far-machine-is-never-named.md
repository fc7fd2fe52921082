# B1301: A machine whose round trip exceeds 1 s is never called slow, and keeps its ranks (open)

**Found by** independent testing of the core. No fix has been tried.

- **Promise.** Q57, Q58, P22.
- **How it shows.** One of three working machines gets 600 ms of delay each way. For 150 s the job runs at 2% of its pace beside two healthy spares. There is no `node_slow`, no warning and no move,
  and `status` says goodput 99.6%. The result is right. The machine echoes heartbeats, so it is not lost either: between about 1 s and 3 s of round trip, nothing acts.
- **How often.** 3 of 3. **Control** (200 ms each way, which is less bad): named after 13 s, and left after 45 s; HELD, 1 of 1.
- **Trigger.** One ordinary fault: a bloated queue on a congested link. It is kin to B1208 (loss), but has another cause, which B1208's fix (the share of slow probes) would miss.
- **Cause.** `crates/node/agent/src/rates/link.rs`: `Peer::probe` gives up after `ROUND` (1 s), and returns `None` unless `echoed > 0`. `probe_for_ever` takes `None` for "cut, and not slow" and wipes the readings,
  so the node reports no link rate, and `coordinator/outliers.rs` passes over it.
- **Fix.** A probe that was connected but got no echo, from all three peers, while heartbeats still come, is a saturated reading of nearly zero. Or let the coordinator judge by how many heartbeats behind each echo is.
