# B1732: A second steering flag stops the run long after a loss

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** A user set a flag once before the first commit after a loss, and once two commits later. The run stopped with 65.

**Cause.** The fix of [B138](bug-138-answer-to-a-repeated-request.md) for a model that works while it waits never ended its doubt.

**Fix.** For such a model, a commit after the first file ends it. Two flags with no commit between them still stop. The cost is that a second answer after that commit is missed, as it was before.

**Test.** `fixed/b1732_steering_flag_stops_the_run.py`.

**Open again.** A slow script's second answer makes the very same calls, and gave a wrong result with exit code 0. So that fix has been taken back, unless the job has `--if-taken redo`. The case is now in `open/`.
