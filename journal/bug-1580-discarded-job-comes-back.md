# B1580: A job that `--fresh` has given up comes back when the number of nodes changes (open)

**Found by** independent testing of the fix of [B1511](bug-1511-one-node-and-several.md).

**How it shows.** A script is suspended on one node, started with `--fresh` on two, and suspended again. On one node it then resumes the old job among the new one's files, and ends with 0. So it does the other way round.

**Cause.** One node keeps its commit in `.cutline`, and several keep theirs in the default archive. `--fresh` discards only its own kind, and a resume looks for no rival. No fix has been tried.
