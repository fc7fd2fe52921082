# B99: Three limits of the ledger

All three were found by reading.

**`--fresh --etcd` replaced a running job. Reproduced, and fixed.** A replacement that reached the site's etcd but none of the nodes took 9 s without a
write for a stopped job, and overwrote its record and so its commit. A job writes nothing between snapshots. Now such a machine knocks under a key beside the
record, and the coordinator answers there (`absence/knock.rs`). After an answer it is an ordinary replacement. It costs the coordinator two small reads a second,
with `--etcd` only. The test is `fresh_on_a_machine_that_is_cut_off_does_not_replace_the_job_that_runs_on_a_sites_etcd`, in `tests/tests/identity.rs`. A job whose
own nodes cannot reach etcd for those 9 s still looks stopped.

**An older commit after an old ledger disk. Not fixed; argued, not run.** One member has an old copy of its disk, a second is away, the third had not received the
last write, and no machine that saw it is present. Then nothing that the group can read differs from a history in which that write was never made, so no rule can
tell the two apart, short of waiting for every member after each power cut. A restore from the older commit needs its pieces and its undo records. Where they have been
collected it stops with 65, and where they have not it gives the right result. A machine that saw more stops the job when it returns.

**Two ledgers after a partition. Not fixed; argued, not run.** It takes enough extra machines that both sides hold `--nodes` and a majority of the declared group,
while the ledger is being founded or has two members. Each side then looks exactly like a whole group whose other machines are dead, which must go on. Two groups that
are founded with one `--archive` are now parted by its claim (B25). Two halves of one two-member ledger are not, and could both write the job's files. Declaring every
machine in `--spares`, or using `--etcd`, rules that out.
