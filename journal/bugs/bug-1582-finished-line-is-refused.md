# B1582: A finished `--once` line of 882756b8 is refused (fixed)

**Found by** independent testing of the fixes of launching.

**How it shows.** A script has two `--once` lines with an option that is now refused. 882756b8 has finished the first, and was suspended in the second. The first now returns 2, so the script never comes to the second.

**Cause.** A finished job is not handed over, and the line is refused before `--once` is looked at.

**Fix.** The objection is dropped if the line has `--once` and its job has ended with 0, since no rank will start. It costs nothing.

**Test.** `a_line_that_once_finds_finished_is_not_refused_for_a_launchers_option` in `tests/tests/launch/slurm_state.rs`.
