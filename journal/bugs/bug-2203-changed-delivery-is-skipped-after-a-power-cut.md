# B2203: A delivery that the lost work had changed is skipped after a power cut

**How it showed.** A model reads, changes and removes two deliveries under one name, and the power is cut with no third one waiting. The redone work got the first, found no second, and returned 0.

**Cause.** The second file passed for the job's own, since the job had written to it. [B1973](bug-1973-waiting-delivery-is-dropped.md) stops there by the notes of the job's writes, which a power cut can take.

**Fix.** The log of reads is synced, and says that the file was another program's when it was found. If the job went on to write it, and the rollback puts another file at that name, redone work stops at its first use of the name.
No copy is handed out, since the redone change would hit the next item.

**The cure** in that message used to be to put the version back, which cannot work. It now says to exclude the name and deliver the files again.

**Test.** `a_delivery_that_the_lost_work_has_changed_and_removed_is_not_skipped_after_a_power_cut`, which follows the cure too.
