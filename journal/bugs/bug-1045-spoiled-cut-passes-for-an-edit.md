# B1045: A snapshot that is given up makes the job's own log pass for edited (fixed)

**Found by** the project's test `all_ranks_may_append_to_one_log`, which failed in 3 of 21 runs at a load of about 140.

**How it showed.** With no script near, cutline said that another program had edited the log, restored once more, and left `log.set-aside-N`.

**Cause.** A rank that appends before its cut, after another has done so past its own, gives the snapshot up. Only its own agent learns that, at the seal. Meanwhile the first block's agent
compared the log at that cut with the receipts, and stored a baseline. The late line was in neither the baseline nor the next epoch's receipts, so it passed for a stranger's.
A dump of the receipts showed a gap of one line, right after the baseline of an aborted snapshot. The first guess, the rule for logs, was wrong: that rule was not even in use.

**Fix.** The rank says in the journal that the cut is spoiled, before it cuts. Agents neither check such a cut nor store a baseline for it.
Using only the baselines of commits would have left the check of the spoiled cut itself, which can also fail.

**Cost.** One more record for such a snapshot, and one more look for each snapshot while files are being made again.

**Test.** `a_snapshot_that_is_given_up_makes_no_write_of_the_jobs_pass_for_an_edit`.
