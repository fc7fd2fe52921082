# B3020, B3021, B3167: A copy's deferred command works in the wrong directory (fixed)

**Found by** a review of the design. `sort -o$RUNDIR/result` changed the original, and `spinup,co2=560` had its name replaced twice. Independent testing showed the first through a script.

**Cause.** The command's words were rewritten as text, and a script's could not be.

**Fix.** No path is translated any more. The kernel leads [the old name](../old-names.md) to the run, or the resume is refused. Commands are still compared as text, where the longest name now counts.

**Test.** `members_reach_only_their_own_files_by_any_way_and_so_does_their_next_job` in `tests/tests/lifecycle/moving.rs`.
