# B3148, B3324, B3470: The cut accepted sessions and groups that no restore could make (fixed)

**Found by** independent testing of the inside of a rank, and of what a restore needs. The generator of random programs found B3470.

**How it showed.** Every restore failed in `setpgid`, for a zombie whose parent had since called `setsid` (B3148), and for a group whose founder had left it (B3324). A
living child that was older than its parent's session kept the rank from being saved at all (B3470).

**Cause.** The cut's check and the restore were two descriptions of the same rules, and had drifted apart.

**Fix.** `kinship::plan` makes the plan at the cut, and the restore only follows it. A child that is older than its parent's session is forked before that. A founder that
has left founds its group again, and moves on when the others have joined. A first plan had the parent move its zombie in B3148, which the kernel refuses across sessions.

**Left.** A group or a session whose founder has been reaped still keeps its rank from being saved. A zombie in another session than its parent comes back without its
group.

**Test.** The table in `kinship.rs`, and `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
