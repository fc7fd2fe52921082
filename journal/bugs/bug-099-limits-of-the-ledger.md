# B99: Three limits of the ledger

All three were found by reading.

**`--fresh --etcd` replaced a running job. Reproduced, and fixed.** A replacement that reached the site's etcd but none of the nodes took 9 s without a
write for a stopped job, and overwrote its record and so its commit. A job writes nothing between snapshots. Now such a machine knocks under a key beside the
record, and the coordinator answers there (`absence/knock.rs`). After an answer it is an ordinary replacement. It costs the coordinator two small reads a second,
with `--etcd` only. The test is `fresh_on_a_machine_that_is_cut_off_does_not_replace_the_job_that_runs_on_a_sites_etcd`, in `tests/tests/cluster/identity.rs`.

A job whose own nodes could not reach etcd for those 9 s still looked stopped. So its machines are now called too (`roll_call.rs`). A commit of a job that was not suspended is given up only if none of them runs it,
and most are there to say so or to refuse the call. Otherwise the command waits, and joins the job when it turns up. The cost: `--fresh` needs a new `--key` if half of a killed job's machines are gone for good.
The test is `nor_does_it_if_the_job_is_cut_off_from_that_etcd_too`.

**An older commit after an old ledger disk. Not fixed; argued, not run.** One member has an old copy of its disk, a second is away, the third had not received the
last write, and no machine that saw it is present. Then nothing that the group can read differs from a history in which that write was never made, so no rule can
tell the two apart, short of waiting for every member after each power cut. A restore from the older commit needs its pieces and its undo records. Where they have been
collected it stops with 65, and where they have not it gives the right result. A machine that saw more stops the job when it returns.

**Two ledgers after a partition. Reproduced, and fixed.** It takes enough extra machines that both sides hold `--nodes` and a majority of the declared group,
while the ledger is being founded or has two members. Each side then looks exactly like a whole group whose other machines are dead, so no message can part
them. But they do harm only through files that both can write, and those can.

- The survivor of two members goes on alone only after it has made a link in the job's journal, which only one can make (`node/fence.rs`). The other waits, and
  names the link. The test is `of_two_halves_of_a_ledger_that_each_have_an_extra_machine_only_one_goes_on`, in `identity.rs`.
- Two groups that are founded apart have two jobs. Each already refused to start beside the other's journal, but could look before either had signed its own.
  Each now signs first. The test is `of_two_jobs_that_start_together_only_one_is_let_in`, in `files/src/agent/unfinished.rs`.

**Left open: halves that share nothing.** Both run, each on its own files. If the link cannot be written, the survivor goes on likewise.
`tests/known-issues/limits/b099_both_sides_of_a_partition_run_the_job.py` shows the first, and is expected to fail. No code was tried, because no fix is possible
while a job survives the death of any one machine. Take a job for two machines, A and B, and three histories. C and D run the same command, and every disk is a machine's own.

1. B dies, and C is started in its place. The job must go on with A and C, with nobody's help.
2. A dies, and D is started in its place. The job must go on with B and D.
3. Nobody dies. At the same moment the network parts A and C from B and D, for longer than the job takes.

A and C get the same messages at the same times in 3 as in 1, and read the same files, since a dead machine and one that is cut off are both silent. So whatever the rule is, they do
the same, up to the exit code. So do B and D in 3 and 2. Both halves therefore finish in 3. A rule that stops either half there, such as favouring the first address in `--join`,
stops it in 1 or 2 as well, and the job then dies with one particular machine. It is no different if the fault comes before the founding. The way out is to break a premise, and each way
exists: a directory that both can write, a site's etcd as the one ledger, or counting C and D in `--spares`, after which two machines are no majority.

The harm is that the work is done twice. Neither half can touch the other's files, and each is history 1 or 2, which ends with a plain run's result.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.

**Since then.** What was left open has been taken up; see [stated-identity-and-seals.md](../stated-identity-and-seals.md).
