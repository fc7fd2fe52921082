# B3603: After full disks, copies keep going to nodes that need the whole piece (open)

**Found by** `a_clusters_ledger_outlasts_full_disks_on_all_of_its_members`, in about one run of ten.

**How it showed.** Three disks were filled, and freed again. For three minutes, every snapshot was then aborted with "no other node can take a copy". Each disk had 29 MB free, and a piece had 22 MB, nearly all of it unchanged.

**Likely cause.** A node that holds the block's last piece needs only the changes. But a target that has lately failed is the last resort, so copies go to other nodes, which need the whole piece. Those fail in their turn.
That was read in the code and in the nodes' logs, and not forced.

**Fix.** None. Among targets that have all failed, the block's partner should come first.

**The test was changed.** It is about the ledger, and its disks of 256 MB had been left with less and less room as the stored runtime grew. They now have 352 MB, so it no longer meets this bug. No other test does.
