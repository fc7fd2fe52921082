# B1126: A resume misses a changed variable that one program overrides (fixed)

Independent testing of launching found it.

**How it showed.** `DT=900 cutline run -n 1 A : -x DT=60 -n 1 B` was suspended. With `DT=450` it resumed without a word, and A ended on 900.

**Cause.** The check kept one hash for each name, and the given values, joined together, replaced the inherited one. Moving a value to another program passed for the same reason.

**Fix.** The given values are kept for each program, and each program is compared by the value that it gets. A change that reaches no program is still no change.

**Cost.** None. An unfinished job is resumed by its own build, so the stored form could change.

**Test.** `each_program_is_compared_by_the_value_that_it_gets`.
