# B800: A freeze of one second cost a rollback (open)

**How it showed.** Once, in the [promise check](promise-checks.md), seed 70010, at a load of about 100 on 32 cores. The README promises that a freeze of 3 s costs no rollback.

**Cause.** Not traced. The load may have added to the freeze, but that has not been shown.

**Left open.** No fix has been tried, and no test shows it.
