# B495: Work between two power cuts printed a wrong sum (open)

**How it showed.** Once, in `files_at_random through_power_cuts` with more faults than the test has, and seed 324583. Step 34 printed another checksum of its calls on files than the plain run does.
That work was lost in the next power cut, and the redone work printed the right one.

**Cause.** Unknown. Some call must have had another result than in the plain run, and had that work been committed, the job would have ended with 0 and a wrong answer.
It was seen before B313, B315, B472 and B481 were fixed, any of which may be the cause.

**Left open.** It has not been reproduced, so there is no test and no fix.
