# B600: A spare was left out because its ranks waited for a flag that no machine had

**How it showed.** `a_client_reboots_and_takes_over_from_the_next_that_is_lost::version_4_2` waited in vain in `make test-nfs`. Its program waits for `step.0`, `step.1` and so on,
in a directory that is not known to be shared. At the first snapshot after a restore it was waiting for `step.10`. The spare was left out, because that name "is missing on this one, in a
directory that was not listed", and at the next loss there was no machine left.

**The cause.** Ranks that have moved must not miss a file that their first machine had. In a directory that was not listed, only the very names that they had missed there too were known
to be harmless. A program that waits for one flag after another keeps missing new ones.

**The fix.** Each snapshot on the first machine notes the names in the directories where the ranks have missed one. A name that was not among them may be missing on the spare.

**The tests.** `a_flag_that_the_first_machine_lacked_too_may_be_missing_on_a_spare` fails without the fix. `a_flag_that_only_the_first_machine_had_stops_the_run` shows that the check still holds.

**What it cost.** A listing of those directories at each snapshot, and eight bytes for each of up to 10,000 names in a piece.

**Left open.** The ranks may not yet have looked into that directory when they are saved. That is the likely cause of one failure of `a_frozen_client_wakes...::version_3`; see
[promise-checks.md](../promise-checks.md#the-soak-and-the-nfs-tests). Nor do the noted names help if the directory has another path on the spare. With no other spare the run stops with 65.

**Found by** the tests on NFS.

The case that shows what is left is `b600_spare_is_left_out_for_a_flag.py`. Its form with another path on the spare holds on 882756b8, and is now a regression test. Which change mended that was not traced.

**Tried and undone.** Listing the small directories beside the job's in advance made the case hold, and gave wrong results: see [B1913](bug-1913-advance-survey-grows-stale.md).
