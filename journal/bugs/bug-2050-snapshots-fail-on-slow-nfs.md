# B2050: On slow NFS, snapshots after a restore failed again and again

**Found by** `make test-nfs` at ca7f08d0, on a loaded machine. No snapshot committed in 420 s, in three runs of four.

**Cause.** A slow machine renews its lease late, and a lapse counted as an error in three places.

| Place | What happened | Fix |
|---|---|---|
| The rank's checks at the seal | `Interrupted`, which means "call again", gave the snapshot up. | They are repeated until the snapshot is decided. The check of mapped reads uses its notes up, so it is made once, before them. |
| The agent's work on watched files | The thread was fenced, which failed the node and brought another restore. | `through_lapses` waits for the lease and begins again, unless a sync has really failed. |
| The renewal after a lapse | It granted the lease that had come before its question to the server. A slow answer made that too old, every time. | It grants the newest, if the renewals have followed each other without a gap. That shows that the run was not frozen meanwhile. |

**Not built.** Skipping the work for a snapshot that has been aborted. It now only waits, and harms nothing.

**Left.** A rollback that is fenced still fails, and the restore is repeated.

**Tests.** `a_rank_whose_lease_has_lapsed_at_the_seal_waits_and_gives_no_snapshot_up` and two in `agent/fencing.rs`. On NFS, `a_client_reboots_and_takes_over_from_the_next_that_is_lost` is unchanged.
