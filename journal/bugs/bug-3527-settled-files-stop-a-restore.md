# B3527: Taking only settled files stops a later restore (open)

**Found by** independent testing of scripts that take output.

**How it showed.** In 2 of 6 runs with six losses, a restore stopped with 65 at one or two files of a single step. d929322e does so too.

**Cause.** Not found.

**Fix.** None yet.

**Test.** `quiet/b3527_taking_settled_files_stops_a_restore.py`.
