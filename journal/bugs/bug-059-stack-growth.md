# B59: The stack could not grow after a restore

**How it showed.** With address randomisation off and `ulimit -s unlimited` in a wrapper script, a rank died after every
restore once its stack passed 128 MB.

**Cause.** The kernel places new mappings by the stack's limit at `exec`, and the restorer was started under the
agent's.

**Fix.** The restorer starts under the hard limit. The rank's own limit is put back afterwards, as before.

**Test.** `the_stack_can_grow_after_a_restore_without_address_randomisation` in `mapped_memory.rs`.

**Cost.** None.

**Found by** the review of the ranks, at 493d1ef.
