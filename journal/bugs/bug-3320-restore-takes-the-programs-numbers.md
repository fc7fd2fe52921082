# B3320, B3321: A restore took descriptor numbers that were the program's (fixed)

**Found by** independent testing of what a restore needs.

**How it showed.** A model with 1,500 open files, and a few children or mappings, was committed. Every resume ended with 65.

**Cause.** Our own descriptors begin at 1,003. In a running rank they lie among the program's, but a restored one opened them first, and so took numbers that the program
needed back.

**Fix.** The first thing that a restored process does is to put a placeholder under each of the program's numbers.

**Test.** `whatever_is_committed_can_be_restored`, in `tests/tests/process/random_state.rs`.
