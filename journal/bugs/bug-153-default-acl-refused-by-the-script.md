# B153: job.sbatch refused its own directory under a default access control list

**How it showed.** In a project directory whose default list lets the group write, every submission ended with 2:
"must be a directory of yours that no other user can write in".

**Cause.** The fix of [B62](bug-062-planted-chain-notes.md) relied on the umask, which such a list overrides.

**Fix.** `mkdir` is given the mode.

**Test.** `a_chain_runs_where_a_default_access_control_list_lets_the_group_write` in `slurm.rs`.

**Cost.** None.

**Found by:** not recorded.
