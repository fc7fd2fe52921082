# B1015: A variable that differs between machines stops a resume (open)

**Found by** reading the code for the bugs of the [work that did not land](../work-that-did-not-land.md).

**How it shows.** A site sets `RACK` on each machine. A resume on other machines takes that for a changed input, and stops with its commit usable. `--ignore-env RACK` cures it.

**Fix.** None has been built. Leaving out every variable that differs between the job's machines would also hide one that a user sets for each machine and then changes, such as a count of threads.
The variables that the ranks have read cannot be told either, since Python and the shells copy them all.

**Why no rule can do.** Take `RACK=1` and `RACK=2` on the first machines, and `3` and `4` on the next. Now call the variable `SEED`, and let the model read it. Cutline sees the same in both cases.
Going on is right in the first, and in the second it returns the old experiment with exit code 0. So a rule that also asks that the values differ both before and after, and that the ranks have moved, still trades
a stop for a wrong result. Asking for `--ignore-env` at the first start would refuse clusters that never resume on other machines. The stop keeps the commit, and its message names `--resume`, which works. This is a limit.

**Test.** `tests/known-issues/open/b1015_variable_of_a_machine_stops_a_resume.py`, which is expected to fail.
