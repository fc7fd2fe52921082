# B44: Set-ups that could not keep their promise were accepted

**How it showed.** (a) With one machine and one spare, the death of the idle spare stopped the job. (b) With `--replicas 3` on four machines, two losses
left every piece and no ledger. (c) A Slurm step with no archive was suspended, advised running the same command again, and the next step ended with 65.

**Cause.** (a, b) The ledger needs a majority of its members. (c) Every step had new directories and a new key.

**Fix.** (a) No fix is possible. The survivor of two cannot tell the other's death from a cut between them; if it could go on, both would, and would
write the same files. The command says so at the start. (b) `--replicas 3` or more with the group's own etcd is refused on fewer than five machines.
(c) A step with no archive takes over the directories, key and port of a step of the same Slurm job that has suspended the same command on the same
nodes. It warns at the start that no other allocation can resume it. It is not refused, because it still survives the loss of machines, which is what a
run that fits into one allocation needs.

**Tests.** In `tests/tests/cluster/identity.rs`: `a_job_with_one_machine_and_one_spare_is_told_that_it_cannot_lose_either`,
`three_copies_are_refused_on_machines_whose_ledger_would_not_survive_two_losses` and
`a_slurm_step_with_no_archive_is_resumed_by_the_next_on_the_same_nodes`.

**(c) again.** The warning did not save a step that was killed, or that ran into its time limit. A step on several nodes with no archive is now refused with 2
if its Slurm job has a time limit, since that is where the work would be lost. Without a limit it runs. A later step on the same nodes, of any Slurm job, takes
over its directories also if it was killed. A node that was lost may hold a job that has long finished, so that needs the job's shared journal to be still there,
which all nodes see alike. The test is `so_is_one_that_was_killed_but_one_with_a_time_limit_is_refused`.

**(c) with no shared directory.** There a killed step could not be resumed even on its own nodes. A link beside the user's key now says which step is unfinished
([B453](bug-453-slurm-node-without-its-directory.md)), and takes the journal's place. The test is `a_killed_step_is_resumed_though_no_directory_of_the_job_is_shared`. So a step that is let in can be resumed on its nodes, as any cluster
without an archive can. On other nodes the next step stops with 65, as it is warned at the start, and so it does with `--key` and no shared directory.

**Left open.** That stop. `limits/b044_step_without_an_archive_on_other_nodes.py` in `tests/known-issues` shows it.
Its message names the cure, which is to ask for the same nodes. Refusing every step without an archive was weighed again, and not done: the commit stays usable, and scripts that follow the released documents would stop working.

**Found by** the review of commits, at 493d1ef.
