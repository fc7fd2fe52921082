# B1733: Ranks that read two versions in another order pass for a task farm (open)

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** Two ranks each read a file once, and the user edited it between those reads. After a loss the second rank came first, and the run stopped with 65.

**Cause.** The fix of [B21](bug-021-redone-work-reads-other-inputs.md) stops when a later version is read before an earlier one.

**Not fixed.** A farm whose tasks differ only after a message's first 64 bytes makes the same calls, and gave a wrong result, so the stop stays. A hash of whole messages would tell them apart, and was not tried.

The case is `open/b1733_ranks_in_another_order_pass_for_a_farm.py`.
