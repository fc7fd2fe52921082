# B1951: A script's change of its waiting delivery is dropped after a restore (partly fixed)

**Who found it.** Independent testing of the fix of [B833](bug-833-waiting-delivery-stops-the-run.md).

**How it showed.** After the restore a script corrected its delivery in place. The model got the uncorrected one, and returned 0.

**Cause.** The name held the earlier item again, which the redone work then removed unread.

**Fix.** That removal stops the run if the file has another size or time than in the lost work. An edit of a file that the rollback had to build anew is still missed.

**Cost.** That stop.

**Left open.** The run now stops with 65, but `cutline verify` does not pass afterwards, for a reason that has not been traced. So `open/b1951_change_of_a_waiting_delivery_is_dropped.py` still fails.
