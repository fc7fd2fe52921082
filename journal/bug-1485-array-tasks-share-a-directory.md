# B1485: An array's tasks on one node share a directory (fixed for tasks with a `--wdir` of their own)

**Found by** independent testing of the connectors.

**How it shows.** They all use `.cutline`, and the second stops with 2, as in B1130.

**Fix, and tests.** Those of [B1130](bug-1130-commands-share-a-directory.md).
