# B3401: A sender's broken fabric is blamed on the receivers (fixed)

**Found by** independent testing of failures of machines and networks.

**How it showed.** One healthy receiver after another was moved, and the broken node kept its rank.

**Cause.** Only a receiver notices missing messages, and that counted as its own failure.

**Fix.** It names the sender. If a second receiver misses the same one, that is moved, and the first is a spare again.

**Test.** `a_sender_whose_fabric_is_broken_is_moved_once_a_second_receiver_misses_it`.
