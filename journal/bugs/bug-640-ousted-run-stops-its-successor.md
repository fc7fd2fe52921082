# B640: An ousted coordinator stopped machines of the run that had taken over

**How it showed.** The extended promise check, seed 51003. A coordinator was frozen across a suspension, and thawed while the others were resuming. Machines that had not reached the new roster yet left with 65.

**Cause.** It spread "another `cutline run` has taken over" as a doubt about the job, and a command that has not taken part believes any fresh doubt.

**Fix.** Such a command takes that word only from a run that is later than the archive's note which it starts from, and so may be its own. See also [B491](bug-491-thawed-machine-does-not-rejoin.md).

**Test.** `a_takeover_concerns_no_command_that_starts_from_the_ousted_runs_note`, in `node/src/absence/farewell.rs`.

**Cost.** None.

**Found by** the check of the promises.
