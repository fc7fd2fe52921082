# B816: A restored rank that had been waiting for room in another file got into a half-made append

**How it showed.** By reading, in a review of the fix for [B668](bug-668-line-inside-another-on-a-full-disk.md). On a full disk, a snapshot holds one rank's append half made, while another rank waits to write its own file.
After a restore that one finishes its write and appends to the log, perhaps before the rest of the first line. That costs a restore, and can do so each time, until the run stops with 65. The result is never wrong.

**The cause.** Only an append that had itself been waiting for room held back after a restore.

**The fix.** A process remembers that it has waited for room, for whatever file. If it has been restored since, its next append holds back in the same way.

**The test** is `a_restored_rank_that_was_waiting_for_room_in_another_file_gives_way_in_a_log_too`, in `files`. It shows the holding back, and not the race.

**The cost.** That one append waits for two seconds if its file ends on a sector's boundary.

**Limits.** A rank that had not waited for room, or that appends to another file first, did not hold back until [B862](bug-862-append-cut-short-loses-every-race.md).

**Found by** a review.

**Since then** no commit holds a half-made append, so the holding back and its test are gone: see [B668](bug-668-line-inside-another-on-a-full-disk.md).
