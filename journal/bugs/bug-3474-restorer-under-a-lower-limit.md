# B3474: The restorer ran under the command's soft limit on addresses (fixed)

**Found by** reading, while looking for more mistakes of the kind of B3322.

**How it showed.** A job began under `ulimit -Sv`, and its wrapper raised that. A commit with more addresses than the command's limit could not be restored.

**Cause.** The restorer inherited the agent's soft limits, and only that of the stack was raised.

**Fix.** Those on addresses and on data are raised too. The rank's own are imposed at the end of the restore.

**Test.** `a_rank_that_has_raised_its_limit_on_addresses_is_restored_under_the_commands_lower_one`.
