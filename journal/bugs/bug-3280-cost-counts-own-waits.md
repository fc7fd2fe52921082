# B3280: `cost_ms` counted the program's own waits (fixed)

**Found by** independent timing of snapshots.

**How it showed.** With one rank of eight working for seconds, `cost_ms` reached 1 to 4 s for snapshots that cost next to nothing. `--interval auto` then waited too long.

**Cause.** When neither sign of progress was even, the gauge took one all the same. A stretch without messages then passed for lost time.

**Fix.** A sign counts only if [what it shows without a snapshot is small](../honest-meters.md#the-cost). If none is left, the block is not timed.

**Left.** Steps of about two seconds can hide in the long spans of a rest of minutes, and then be read as a cost of one step.

**Test.** `the_programs_own_waits_are_no_cost`, and the case `quiet/b3280_cost_counts_the_programs_own_waits.py`.
