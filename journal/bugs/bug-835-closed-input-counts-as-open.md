# B835: After a power cut, a small input that the job had just closed counts as open (fixed outside a burst, and otherwise a stop with a cure)

**How it showed.** The model read and closed its forcing, and the power was cut in the next moment. A script copied the next month's over it with `cp`. Every resume stopped with 65, saying that the file
was edited in place while the job had it open, although the journal had the old bytes. The commit is intact, and the job resumes once the old version is back.

**Cause.** The mark that a file has been closed is written to the log of reads without a sync. Without it, the rank may have been watching the file through its descriptor, as in [B423](bug-423-open-input-edited.md).

**Fix.** The first close of each version of a small input waits for a sync. That is at most one more for each open that may wait for one.

**Left open.** No close waits while a snapshot is being taken, or in a burst of new paths, where a start with thousands of inputs would take minutes. The stop remains there.

**Test.** `b835_closed_input_counts_as_open_after_a_power_cut.py`.

**Found by** an independent tester, with the extended check of the promises (seed 91261).

**The cure** for that stop is to put the old version back with `cp -p`, which `b835_input_is_closed_in_a_burst.py` follows.
