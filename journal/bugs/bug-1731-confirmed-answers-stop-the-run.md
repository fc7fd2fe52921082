# B1731: Answers that a script has confirmed stop the run (fixed)

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** A model opens its log at each poll for an answer, which a script gives only after `cutline confirm`. After a loss the second answer stopped the run.

**Cause.** The log passed for a repeated request. For appended answers that came with the fix of [B138](bug-138-answer-to-a-repeated-request.md).

**Fix.** Appended answers are not watched once any script has asked. The cost is that a second script, which does not ask, then goes unnoticed.

**Answers under one name** went on stopping the run until [one rule](../pruning.md) replaced the guesses. It asks whether a script has heard of a commit between the two answers.

**Test.** `fixed/b1731_confirmed_answers_stop_the_run.py`.
