# B3022, B3164: A move is refused too late, or for its own log (fixed)

**Found by** a review of the design. A move to a name that is not UTF-8 stranded the run. Independent testing saw a move refused because the shell had emptied `run.log`.

**Cause.** The names were checked after the record had been rewritten. The log counted as an input that had become shorter.

**Fix.** The command line and the names are checked first, and the command's own output is exempt.

**Test.** `a_move_to_an_unfit_name_changes_nothing_and_the_commands_log_may_be_emptied` in `tests/tests/lifecycle/moving.rs`.
