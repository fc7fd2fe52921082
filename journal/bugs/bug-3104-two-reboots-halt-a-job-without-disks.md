# B3104: Two reboots halt a job without disks (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** With `--store archive`, two of the ledger's three members rebooted with empty directories. The job waited for good, although the archive had every commit.

**Cause.** Only a new command could give a ledger up. And the survivors went on giving signs of life, so the rebooted nodes took the job for running.

**Fix.** If a quorum of the group has found the ledger short of members for 17 s, those nodes begin their command anew, and keep all that they have stored. The rules for new commands then apply, and
the archive's claim keeps two groups apart. Letting the survivors decide in place was dropped: three writers of signs of life would each have needed a rule for falling silent.

**Cost.** The job stands still for about a minute.

**Test.** `two_reboots_that_take_the_ledger_do_not_halt_a_job_that_stores_in_its_archive`.
