# B20: The list of settled files was missing, or empty, after exit code 0

**How it showed.** On machines' own disks, in four runs of nine, `cutline files --settled` said that the job had left no list. After a power cut it
printed nothing, with exit code 0.

**Cause.** A node waits for the hosts to read the lists in the shared journal before it removes that. A spare did not: its own disk had no lists, which it
took for a sign that the journal had been removed already. And the list in `--dir` was never synced.

**Fix.** A spare waits too, and for up to ten seconds instead of two. The list is synced before it gets its name.

**Tests.** `a_spare_leaves_the_shared_journal_until_the_hosts_have_listed_their_outputs`, in `crates/node/files/tests/disks`, and
`the_list_of_a_job_that_has_ended_outlasts_a_power_cut`, in `settled`.

**Cost.** If a host dies just as the job ends, the others leave eight seconds later.

**Left open.** A host that is slower still has no list, and the command says so. The others cannot tell it from one that has died, and must remove the journal some time.
The case is `b020_slow_host_has_no_list.py`.

**Found by** the check of the promises, at 493d1ef.
