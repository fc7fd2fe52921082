# B3023: The `exec` that cutline inserted changed the meaning of a line of `--beside` (fixed)

Independent testing of the design, by a model, found this. A sourced file's `trap` for EXIT never ran.

**Cause.** A parser decided whether the shell was still needed.

**Fix.** The parser is gone. If the shell dies of SIGTERM, its parent passes that on to what it had started. [The decision](../deferred-commands.md) has the options.

**Test.** `the_line_is_the_shells_and_the_signal_reaches_what_that_has_started`.
