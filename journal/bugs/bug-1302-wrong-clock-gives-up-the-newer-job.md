# B1302: After `--fresh` under a wrong clock, machines give up the newer job for the discarded one (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** A job was started anew with `--fresh` while a quorum of the old ledger was away, on machines whose clocks were two hours behind. It committed and was suspended.
When all machines were back, those of the new job took the old one for a later start, and deleted their pieces.

**Cause.** Of two jobs in one directory, the one with the later time of founding passed for the later. Those times come from different machines.

**Fix.** The files tell. A job signs its journal, and `--fresh` removes the signatures of all others. A machine gives its job up only if that has lost its signature, and never for the job that it has replaced.
The times count only if the other job has no signature either, as when it has finished. The note of an end in the home directory follows the same rule.

**Cost.** A machine that cannot read the journal, or finds both signed, waits instead of joining.

**Test.** `a_job_that_claims_the_files_gives_way_to_none_whatever_the_clocks_said`.
