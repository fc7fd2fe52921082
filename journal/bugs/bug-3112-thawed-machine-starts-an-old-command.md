# B3112: A thawed machine started an old deferred command (fixed)

Independent testing of the core with a record of clients' requests, by a model, found this. January replaced February, and the job returned 0.

**Cause.** The runner acted on an order that had waited through the freeze, and checked no lease.

**Fix.** A command starts only under a lease, and never once its block may have run elsewhere. [The decision](../deferred-commands.md) has the options.

**Test.** `without_a_lease_a_command_never_starts` and `a_machine_that_thaws_does_not_go_on_with_a_command_that_a_spare_has_repeated`.
