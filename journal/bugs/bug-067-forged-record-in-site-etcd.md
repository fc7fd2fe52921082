# B67: With `--etcd`, anybody could forge exit code 0

**How it showed.** Another user, with no key, set the exit code in a running job's record and worked out its checksum. The job returned 0 with
no result, and removed its snapshots.

**Cause.** Only the job's secret was hidden. The rest had a checksum that anybody can compute.

**Fix.** The record and the testimony are sealed with ChaCha20-Poly1305 under a key that is derived from the job's, and are bound to their name and
sequence number. A record that does not open stops the job with 65, and nothing is deleted. Testimony that does not open is ignored.

**Tests.** `a_ledger_that_others_can_write_is_believed_only_under_the_seal` in `node/records.rs`, and
`a_sites_etcd_shows_nothing_of_the_job_and_what_others_write_there_is_not_believed` in `tests/tests/cluster/identity.rs`.

**Cost.** A key under which an older cutline has left a record in that etcd cannot be used there again.

**Left open.** Whoever can write to the etcd can still stop the job, by overwriting or deleting its record or putting back an older one. The nodes
notice that by their own memory. The job then goes on only from its archive.
`limits/b067_record_is_deleted_from_a_sites_etcd.py` shows it.

No fix is possible on our side. The ledger is what decides between two nodes that both want to lead. If the nodes wrote their remembered record
back, two sides of a partition could each do so, with the writer's help, and both would run. And a writer who deletes it again at once lets no commit
through in any case. Stopping with 65, with nothing deleted, is all that is safe. The cure is the site's: let only the job's user write under
`/cutline`, or use cutline's own etcd.

**Found by** the review of security, at 493d1ef.
