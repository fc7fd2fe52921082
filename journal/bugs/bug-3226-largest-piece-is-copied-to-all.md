# B3226: The largest piece is copied to every node (fixed)

**Found by** independent testing of cutline's limits.

**How it showed.** One node had far more state than the rest. Every 5 s another copy of its piece began over the same link, and healthy receivers were called slow.

**Cause.** A copy was late after three times the time of the faster half, whatever its size, and each extra copy became late in its turn.

**Fix.** Hosts report how many bytes a piece has added. A copy is judged by those, or by the whole state if its target lacks the last piece. An extra copy is replaced only if its own target is known to be slow or hung.

**Cost.** A slow receiver of an unusually large piece is passed over later, at the latest 90 s after it is known to be slow.

**Left.** In the reproducer the one copy takes 41 to 57 s, where the link could do it in 29. Every node sent 40 MB or more of its own meanwhile, most likely the probes of a link that looks slow.

**Test.** `a_large_piece_is_not_taken_for_a_straggler`, and `a_piece_whose_copies_are_all_late_gets_only_one_more`.
