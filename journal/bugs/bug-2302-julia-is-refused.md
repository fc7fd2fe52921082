# B2302: Julia was refused (fixed)

**How it showed.** Even `julia -e 1` ended with 2. Its runtime makes system call 1008 to find out whether it runs under the debugger rr, and expects `ENOSYS`.

**Fix.** The table has a row for that number, which says that the call is missing.

**Not chosen.** `ENOSYS` for every unknown number would hide a new call of Linux from the user, whose program might then go another way than under `mpirun`.

**Test.** `julias_question_for_a_debugger_finds_none` makes the call from Python. No test runs Julia itself.
