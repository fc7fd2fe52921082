# B1037: After a loss, a copy to a very slow disk can hold up the ledger (open)

**How it showed.** Five machines ran a job, and a spare's disk was slowed to 0.5 MB/s just as a working machine died. In three runs of eight no restore began within 120 s. In the others the job ran again after 14 to 17 s, on another spare.

**Cause.** In the failed runs whose output was kept, the job's three etcd members included both the dead machine and the slow one. The slow spare began to fetch a piece at once, and etcd's syncs queued behind those writes.
So the ledger had no quorum, and nobody could order the copy elsewhere. The warnings name the disk and the election. The piece grew at the disk's full rate, so the wait should end with the copy, after three minutes here. No run was watched that long.

**Left open.** A node could give up its fetches while the ledger is out of reach. But they are what restores the second copy during such an outage, and the next coordinator would order the same one again.
A job with five members, or with a site's etcd, keeps its quorum through these two faults.
