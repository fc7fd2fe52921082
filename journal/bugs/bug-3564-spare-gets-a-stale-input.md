# B3564: On own disks, an input that is updated during a deferred command comes back on a spare (open)

**Found by** independent testing of the fix of B3102.

**How it showed.** A restore overwrote the spare's newest forcing with an older one, and the job ended with 0. d929322e stops there.

**Cause.** Every change during a command is taken for the command's, so the input travels like an output from then on.

**Fix.** None yet. The fix of B3102 stays, since without it every such command's files die with their node.

**Test.** `open/b3564_spare_gets_a_stale_input.py`.
