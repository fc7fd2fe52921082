# B3131, B3137: A restored rank knew only its own process ids (fixed)

**Found by** independent testing of the inside of a rank.

**How it showed.** After a restore, `kill -0` missed another rank's process, and a real signal could have hit a stranger (B3131). A new child could get the id by which
another rank's wrapper still went (B3137).

**Cause.** The table of old and new ids covered one rank.

**Fix.** Each leader sends its ids to the agent, which gives all of the block's to every process before it runs.

**Test.** In `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`, each model looks for the other.
