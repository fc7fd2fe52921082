# B1512: Events, a report and the job script's error file followed another user's link (fixed)

**Found by** a review of the documents, which admitted it.

**How it showed.** A link that a colleague had put at one of these names, or on the way to it, made cutline write into any file of the user's.

**Cause.** They were opened by their paths, as a shell would.

**Fix.** `--events`, `--output-filename` and `report` use `cutline_private::open_output`, which follows the links that `--dir` follows. The kernel's links in `/proc` are followed too, so that `/dev/stdout` may be a pipe.
`job.sbatch` takes `OUTPUT.err` only if it is a plain file of the user's, and otherwise draws a name. Each node checks the inode of what it has opened before it writes there.

**Cost.** A path through another user's link is refused with 2, and the message says to name its target.

**What remains.** Slurm opens its own output file.

**Tests.** `events_and_a_report_follow_ones_own_link_and_no_other_users` and `the_ranks_own_output_files_follow_no_other_users_link` in `tests/tests/launch/security.rs`, and `on_nfs_the_nodes_standard_error_does_not_follow_a_link` in `tests/tests/launch/slurm.rs`, where a stand-in for `stat` reports NFS.
