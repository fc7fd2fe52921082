# B3309: `tar` fails after a mere rename (fixed)

**Found by** tests after public bug reports. `tar` said that a file had changed as it read it.

**Cause.** The new journal lacked the times of change that the job had been shown, and removing the old journal's pins moved them.

**Fix.** The list carries the time of change, the inode number and the time of birth of each file and directory. The pins go before those are noted.

**Test.** `a_move_shows_the_times_numbers_and_attributes_of_the_cut_also_on_another_disk` in `tests/tests/lifecycle/moving.rs`.
