# B3322, B3325: A restore imposed the program's limits before it had done its work (fixed)

**Found by** independent testing of what a restore needs.

**How it showed.** A descriptor, or a `memfd`, above a limit that the program had lowered later made a commit that no restore could load.

**Cause.** A limit binds only what is done after it is set. The restore set all limits first, and then had to do again what the program had done before them.

**Fix.** A restore runs under the machine's hard limits, and imposes the program's just before the thaw.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
