# B1513: A healthy start on busy machines warned that it was waiting for etcd (fixed)

**Found by** `in_the_place_of_mpirun_a_coupled_line_gets_every_node_and_the_programs_own_exit_code`, which wants an empty standard error and failed once under load on a warning about etcd.
That log was lost, so the cause is inferred. Under a load of about 200 on 32 cores, a group of three took 12.6 s from its commands to its first coordinator. An etcd that is held up for ten seconds brings such a warning.

**Cause.** A node warned after ten seconds without a coordinator, though the founders give etcd thirty to start. The warning means that something is missing, and nothing was.

**Fix.** Those ten seconds count from the end of etcd's start, unless that has met trouble, a disk hangs, or the thirty seconds are over.

**Cost.** A firewall that lets the nodes meet and blocks only etcd's ports is warned of after forty seconds in place of ten.

**Test.** `an_etcd_that_starts_slowly_is_no_cause_for_a_warning_and_one_that_never_does_is`, in `tests/tests/launch/slurm.rs`. The test that first failed is unchanged.
