# B1015: A variable that differs between machines stops a resume (open)

**Found by** reading the code for the bugs of the [work that did not land](../work-that-did-not-land.md).

**How it shows.** A site sets `RACK` on each machine. A resume on other machines takes that for a changed input, and stops with its commit usable. `--ignore-env RACK` cures it.

**Fix.** None has been built. Leaving out every variable that differs between the job's machines would also hide one that a user sets for each machine and then changes, such as a count of threads.
The variables that the ranks have read cannot be told either, since Python and the shells copy them all.

**Test.** `tests/known-issues/open/b1015_variable_of_a_machine_stops_a_resume.py`, which is expected to fail.
