# B1052: A restored child looked for a nameless file that it did not need

**How it showed.** `hard_links_and_attributes_come_back_from_a_journal_on_another_file_system` stopped once, at a restore. The cut had fallen while a shell was removing one name of a file that it had inherited.
That shell failed with "cannot open a file without a name again", after its leader had opened everything.

**Cause, by reading.** The shell had noted the file as nameless, and the leader had found it by another name, so the journal held no copy. The shell looks at such a copy only to leave its link out of the count.
Two runs that were built to show this did not.

**Change.** A missing copy is no error at that look. A process that has to open it still fails. There is no test.

**B1053, open.** In the same run of the suite, `a_node_that_is_killed_mid_job_costs_no_allocation` found the renamed journal left over, with the warning that it "holds files that are not cutline's".
A snapshot had been under way as the job ended. The names were not kept, and 32 more runs did not show it.
