# B3110: A forked child kept a descriptor of the checkpointer's (fixed)

**Found by** an independent record of clients' requests.

**How it showed.** A plain pipeline could never be saved, and stopped with 2, for a descriptor that its program had never opened.

**Cause.** Our threads open things for a moment under the lowest free number. The fix of B2741 had the child close those that bore a mark, and many bore none.

**Fix.** A `fork` is made only while our threads rest, and they wait for it. The forking thread waits with no lock and no shield, so a cut can come meanwhile. The marks
are gone.

**Cost.** A `fork` then waited for a whole round of the checkpointer, until [B3620](bug-3620-fork-waits-for-the-seal.md).

**Test.** `no_child_is_forked_while_one_of_our_threads_works`.
