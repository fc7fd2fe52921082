# B1680: A requeued script's `--from` was obeyed a second time (fixed)

**Found by** reading the code. Its test has not been run without the fix.

**How it would show.** A script had `--from 3`, which the job had obeyed. The user later went back to 7 by hand. When the script ran again, it gave up all work since 3.

**Cause.** The record remembered only the last `--from`.

**Fix.** It remembers them all.

**Cost.** A field at the end of record format 6. A job cannot be made to go back to one snapshot twice by naming another in between.

**Test.** `a_request_to_go_back_stays_spent_after_another_has_been_obeyed` in `tools/sim/tests/promises/archive.rs`.
