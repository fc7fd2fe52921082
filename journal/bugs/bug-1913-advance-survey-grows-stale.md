# B1913: A survey of the directories beside the job's grew stale (fixed)

**Found by** independent testing of an attempt at B39, B600 and B675. It was never released.

**How it showed.** A script replaced an input or made a flag in `../data` on all machines but the spare. The ranks used it, moved, and ended with 0 on the spare's old state. Earlier builds stop with 65.

**Cause.** The first machine hashed those directories at its start, and listed them at each snapshot. That vouched for a spare although the ranks had seen something newer, where nothing had vouched before.

**Fix.** The attempt is undone, so those three bugs are as they were. Another would have to bring what the ranks see there to a second machine before the call returns.

**Cost.** B39, B600 and B675 stay open.

**Test.** `b1913_survey_beside_the_job_grows_stale.py`.
