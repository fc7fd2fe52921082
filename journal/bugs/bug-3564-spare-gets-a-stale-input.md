# B3564: On own disks, an input that is updated during a deferred command comes back on a spare (fixed)

**Found by** independent testing of the fix of B3102.

**How it showed.** A restore overwrote the spare's newest forcing with an older one, and the job ended with 0. d929322e stops there.

**Cause.** Every change during a command is taken for the command's, so the input travels like an output from then on.

**Fix.** Nothing can tell whose change it was, so the snapshot remembers which paths travel for that reason alone (`adopted.rs`). It does not replace a spare's file at such a path if that has been changed since
the command began, unless it has the bytes from before the command. The spare's file stays, and is a differing input, at whose use the job stops. The snapshot's version is set aside with a warning.
[The decision](../deferred-commands.md#whose-change-was-it) has the options, and what the rule relies on.

**Test.** `a_snapshot_never_replaces_what_has_been_delivered_since_a_command` and `a_block_returns_to_an_input_that_its_own_command_had_changed` in the files crate, and `fixed/b3564_spare_gets_a_stale_input.py`.
