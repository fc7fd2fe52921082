# B1485: An array's tasks on one node share a directory (open)

**Found by** independent testing of the connectors.

**How it shows.** They all use `.cutline`, and the second stops with 2, as in B1130.

**Fix.** [Two attempts](bug-1130-commands-share-a-directory.md) were taken back.

**Test.** B1130's case, among the known issues.
