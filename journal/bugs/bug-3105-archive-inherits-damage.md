# B3105: With `--store archive`, commits inherit rot (fixed)

**Found by** independent testing of the record of requests.

**How it showed.** Some bytes of a long log rotted in the archive. Two more snapshots were announced, and neither could be restored.

**Cause.** Logs and own-disk files are taken over unread, but for a part each time. That relies on a second copy and on the scrub, and this mode had neither.

**Fix.** The store knows that it has the only copy, and then reads back every chunk that it lends, whoever asks. The host also scrubs the newest commit, and damage
makes it ask for a new snapshot.

**Cost.** Each snapshot reads all of the logs and own-disk files from the archive. The scrub reads a piece after a rest of 20 s for each 64 MiB, so seldom before it is replaced.

**Test.** `rot_is_found_in_the_only_copy_and_no_later_piece_inherits_it`.
