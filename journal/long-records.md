# A record that is longer than etcd takes

The figures are of the work that was kept in e3d2a988, and have not been measured again since it was ported.

**The problem.** The launch check refused more than about 7,500 nodes with an archive, and dropped the archive's history from about 4,000. At 10,000 nodes with the default history
the record has 6.7 MB, and 3.1 MB once packed (the unit test in `records.rs`). 2.2 MB of that are digests, which no packing shrinks. etcd takes 1.5 MiB in a request.

| Option | Why not |
|---|---|
| Raise `--max-request-bytes` | It does nothing for a site's etcd. A member also holds its last 5,000 to 6,000 writes in memory, which would be some 8 GB. |
| Halve the digests | Still 2 MB, and a weaker check. |
| Keep only a digest of the list of pieces in the ledger | The list would need copies, repair and collection of its own, and a new coordinator could not begin before it had found one. That is a second ledger. |
| Write the entry in parts, and swap the first | Chosen. The protocol and its simulator see no change. |

Only the last was built; the other figures are arithmetic.

**Parts have 128 KiB,** and not 1.4 MiB, because etcd bounds its memory by the number of writes. Small parts keep that under 0.8 GB for any record. A group of up to about 400 nodes never has a second part.

**A member that carries on alone** may have parts in its database that its log has lost, so a newcomer never gets them. The swap therefore compares that each part exists, and fails on such a newcomer. That is
the state that settling already cures: it compares etcd's term with that of the *first part*, and otherwise writes parts and swap again.

**Parts are written without a condition.** With one they could not be repeated for a newcomer. Those of a loser, or late ones, are removed by the next swap.

**Left as it is.** Every write still sends the whole record to etcd: 9 MB for a snapshot of 10,000 nodes. No real etcd has served a group of that size.
