# B3106: A machine that was cut off ran a command beside its repetition (fixed)

Independent testing of the core with a record of clients' requests, by a model, found this. A command that is safe to repeat doubled a series.

**Cause.** Nothing ended a command but the death of its agent, and that only its first process.

**Fix.** All of a command is stopped while there is no lease, and killed when its call is taken away. The kernel kills it if the agent is frozen or dead. [The decision](../deferred-commands.md) has the options.

**Test.** The tests in `after_commit/leash.rs` and `dead_mans_switch.rs`, and the system test `nor_does_one_that_is_cut_off`.
