# B1951: A script's change of its waiting delivery is dropped after a restore

**Who found it.** Independent testing of the fix of [B833](bug-833-waiting-delivery-stops-the-run.md).

**How it showed.** After the restore a script corrected its delivery in place. The model got the uncorrected one, and returned 0.

**Cause.** The name held the earlier item again, which the redone work then removed unread.

**Fix.** That removal stops the run if the file has another size or time than in the lost work. An edit of a file that the rollback had to build anew is still missed.

**What failed on the way.** At first `verify` did not pass after that stop. The rollback had only linked the earlier item, so the edit destroyed the bytes of the snapshot. It now copies one of up to 32 MiB, or 8 MiB on a file server.
The message also advised `--exclude`, with which the waiting delivery was skipped. It now names the file that is set aside, and says to make the edit there and put the earlier one back. That was tried for both forms, and gives the right result.

**Cost.** That stop, and that copy.

**Test.** `fixed/b1951_change_of_a_waiting_delivery_is_dropped.py`.
