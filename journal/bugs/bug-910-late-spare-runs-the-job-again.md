# B910: A spare that came after the end of a resumed job ran it again

**How it showed.** With `--nodes 1 --spares 1`, a site's etcd and an archive, a job was suspended and resumed. The spare's command started only after the end. It ran the whole job again, doubled its output, and returned 0.

**Cause.** The fix of [B857](bug-857-suspended-machines-return-anothers-0.md) brought it. On disk, such a spare looks just like a machine that has been given the next segment.

**Fix.** Where the spares alone could run a job, that command is refused with 2, and names `--once` and `--fresh`. With fewer spares it takes itself for the next segment and waits for company, as it does with the group's own etcd.

**Test.** `a_spare_that_could_run_a_finished_job_again_by_itself_asks_what_is_meant`, in `rerun`.

**Cost.** With as many spares as nodes, B857's next segment needs `--fresh`. With fewer, a late spare waits until `--wait` runs out, where it used to return 0.

**Found by** an independent tester who attacked the fix of B857.
