# B1681: Drained nodes took the last copy of an older commit along (fixed)

**Found by** reading the code, and reproduced in the simulator.

**How it showed.** With `--keep` and no archive, both holders of a block were drained in turn, and switched off. The older commits were still offered, and had no copy of that block.

**Cause.** A node that leaves handed over only the newest commit.

**Fix.** It also hands over each piece of an older commit that neither the archive nor a machine that stays has. If that fails for 75 s, it is let go with a warning.

**Cost.** Such a drain copies more. Copies that a death takes from an older commit are still not replaced.

**Test.** `drained_machines_do_not_take_the_last_copy_of_an_older_commit_along` in `tools/sim/tests/promises/handover.rs`.
