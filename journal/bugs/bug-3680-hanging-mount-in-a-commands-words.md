# B3680: A hanging mount that a deferred command's words mention hung the job (fixed)

**Found by** independent testing of the second fix of [B3361](bug-3361-deferred-output-dies-in-a-power-cut.md), before any release.

**How it showed.** A deferred command only printed the name of a mount whose server stood still. The node counted as failed, and the job did not end until the server answered.

**Cause.** The agent's own thread looked at each path among the command's words. It passed over a mount that had just been found to hang, but not one that was known to, or that a link led to.

**Fix.** A child makes those looks and syncs, one for each mount that the paths spell. It is given up, with a warning, once it has not run for the time of `--rank-timeout`. A mount that is known to hang is passed over.

**Cost.** One more `fork` for each command, as a rule. A command that reaches a hanging mount through a link waits that long each time.

**Test.** `nor_does_it_hold_the_job_if_a_commands_words_lead_there`.
