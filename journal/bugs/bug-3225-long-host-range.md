# B3225: A long range of hosts takes all memory (fixed)

**Found by** independent testing of cutline's limits.

**How it showed.** `n[1-999999999]` in a host file got the command killed.

**Cause.** The range was written out before anything counted it.

**Fix.** It is counted first, and more than a million hosts are refused.

**Test.** `a_range_is_counted_before_it_is_written_out`.
