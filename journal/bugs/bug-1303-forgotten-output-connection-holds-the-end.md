# B1303: An output connection that a firewall has forgotten holds the job's end up in silence, and drops an abort's message (fixed)

**Found by** independent testing of the core.

- **Promise.** P22, Q12, P14. protocol.md survives cuts and resets "between any two machines".
- **How it shows.** The machines have a stateful firewall that drops the packets of connections that have been idle too long (15 s here; some clouds have 4 to 6 minutes, which is less than one interval of `--output committed`).
  The ranks print a line, work in silence, print the result and exit. The job does not end: `status` says `running`, snapshots of the exited ranks go on committing, and nothing warns. It ends, with 0 and the line, only when TCP gives up: after 946 s (one run).
  With `abort`, the job ends with its code, but the rank's error message is not printed. A warning then points at the logs on that node.
- **How often.** Hang: 2 of 2. `abort`: 2 of 2. **Control** (the firewall remembers for an hour): HELD, ends in 3 s, 1 of 1.
- **Trigger.** Plain use behind such a firewall, with a model that is quiet for some minutes. No machine fails.
- **Cause.** `crates/node/agent/src/output/forwarder.rs`, `forward`: the connection is kept while idle, and neither `send` nor the `receive` of the receipt has a time limit, although a live printer sends a heartbeat every 0.5 s.
  `crates/node/net/src/network.rs` (`dial`) sets no keepalive and no `TCP_USER_TIMEOUT`. Only the ranks' links have one (`link-broker/src/group.rs:144`).

**Fix.** Both ends of every output connection, relays included, have TCP's keepalive after 5 s, and fail after 10 s without an answer from the other kernel. The forwarder then calls again.
It also watches its idle connection, since lines sent into one that had already failed would count as perhaps printed.

**Not taken.** A time limit on the receipt: a large batch on a slow link would be sent again for ever.

**Cost.** Two empty packets each way in 5 s, for a node that has printed.

**Left.** If the path fails within 10 s of an abort, the message may still be only in the node's log, to which the warning points.

**Test.** `both_ends_of_an_output_connection_notice_that_its_packets_vanish`. The reproducer held in both forms.
