# B1344: One failed `qstat` turns the suspension before the time limit off (fixed)

Independent testing of the operator's tools found it, with stand-ins for `qstat` and `bjobs`.

**How it showed.** The batch server missed the one question at the start. The run said nothing, and went on past its time limit.

**Cause.** The command's exit status was ignored, so no answer read like no limit. The question had no timeout either.

**Fix.** `run/time_limit.rs` asks in the background until there is an answer, for Slurm as for PBS and LSF, and warns after the third failure. A question is given up after 90 s.

**Cost.** A node without its batch system's commands now warns once, and tries every minute.

**Test.** `a_batch_server_that_has_not_answered_is_asked_for_the_time_limit_again`.
