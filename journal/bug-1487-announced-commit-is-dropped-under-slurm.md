# B1487: Under Slurm, a commit that is announced just before all nodes die is dropped (open)

**Found by** independent testing of the connectors, under real Slurm.

**How it shows.** All processes are killed right after `snapshot_committed`. The next step, on the same nodes and disks and with no `--from`, resumes from the commit before, with no warning.
One interval is computed again, and the output was right. Whether `cutline snapshot` or `confirm` can return within the window was not tested. 882756b8 has it too.

**Cause,** from reading. A commit is announced once etcd has it. The nodes' records, the archive's note and the journal's mark follow in the background.
A new step never opens the old etcd, and goes by those three alone.

**No fix has been tried.** The announcement could wait until the mark, or two nodes' records, are durable.

**The case** is `b1487_announced_commit_is_dropped_under_slurm.py`. It imitates Slurm by its variables, and slows renames to widen the window.
