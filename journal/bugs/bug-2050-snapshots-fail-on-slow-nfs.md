# B2050: On slow NFS, snapshots after a restore fail again and again (open)

**Found by** `make test-nfs` at ca7f08d0, on a loaded machine. It was not tried on 882756b8.

**How it shows, and why.** No snapshot committed in 420 s, in three runs of four. The lease lapses in `save_watched`, which counts as the node's failure and brings another restore. Why it lapses is not known. By reading, `close` in the rank also spoils a snapshot at an `Interrupted` that means "call again".

**Fix.** None has been built.

**Test.** `a_client_reboots_and_takes_over_from_the_next_that_is_lost`, which is unchanged.
