# B1450: A cut overruns a nearly full stack (open)

**Found by** the work on [B1141](bug-1141-file-call-overruns-a-small-stack.md).

**How it shows.** The signal's frame goes onto the stack that it finds. A fix needs a signal stack of ours for every thread, with the program's own kept apart from it.

**Fix.** None has been built.

**Test.** `limits/b1450_cut_overruns_a_nearly_full_stack.py` among the known issues.
