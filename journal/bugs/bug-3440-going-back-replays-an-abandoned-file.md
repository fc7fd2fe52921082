# B3440: After going back, redone work reads a file that only the abandoned work had made (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** After `--step-back`, the model found and read a file that the rollback had removed, and ended with 0 and the poisoned result.

**Cause.** The log of an earlier loss knew only what the job had changed since the newer snapshot. A file from before that passed for an input which an outsider had removed, and was replayed.

**Fix.** Going back adds all that the job has done since the older snapshot to that log's findings (`Own::add_older`).

**Cost.** None.

**Test.** `fixed/b3440_step_back_replays_a_file_of_the_abandoned_work.py`.
