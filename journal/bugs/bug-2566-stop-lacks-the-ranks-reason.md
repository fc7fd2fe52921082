# B2566: A stop at a second answer can lack the rank's reason (fixed)

**How it showed.** `taken_output::also_if_the_first_answer_then_comes_only_after_a_commit` failed once in five runs, under a load of 200. The job stopped rightly, with 65, and named the file. But the command printed only the general
"another program has changed, removed, renamed or answered files". The rank's "finds what may be a second answer" stood only in its node's log.

**The cause.** The agent reads the rank's mark before the rank's report arrives, so the message is the general one. 

**Fix.** [The rule that has replaced those guesses](../pruning.md) leaves no mark, so only the rank reports the stop.
