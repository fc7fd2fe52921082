# B1487: Under Slurm, a commit that is announced just before all nodes die is dropped (fixed)

**Found by** independent testing of the connectors, under real Slurm.

**How it shows.** All processes are killed right after `snapshot_committed`. The next step, on the same nodes and disks and with no `--from`, resumes from the commit before, with no warning.
One interval is computed again, and the output was right. Whether `cutline snapshot` or `confirm` can return within the window was not tested. 882756b8 has it too.

**Cause,** from reading. A commit is announced once etcd has it. The nodes' records, the archive's note and the journal's mark follow in the background.
A new step never opens the old etcd, and goes by those three alone.

**Fix.** In a Slurm step the journal's mark carries the whole record, less its keys, and the coordinator announces a commit only once that is durable. So does `cutline snapshot` return.
Each node of the next step takes the marked record in the place of an older one of the same run, so it does not matter which of them founds the ledger.

**Options.** A mark with only the snapshot's number would have turned the loss into a stop with 65. Holding back the ledger's answer would cost the ranks their lease on a slow file server.

**Cost.** Each commit is announced two syncs later, and the mark is as large as the record. While neither the journal nor the archive takes a commit, no other follows and no restore begins.

**The first fix was not enough.** It stopped all decisions meanwhile, and so had to give up after 4 s. It also took a failed mark for one that was made. Now only the announcement
waits, without a limit, for the mark or the archive's note (`coordinator/marks.rs`). The commit before stays on the nodes until then.

**Test.** `tests/known-issues/fixed/b1487_announced_commit_is_dropped_under_slurm.py`. It imitates Slurm by its variables, and slows renames to widen the window. `tools/sim/tests/promises/marks.rs` has marks that fail.
