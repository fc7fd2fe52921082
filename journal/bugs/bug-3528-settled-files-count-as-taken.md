# B3528: After a restore, all of one block's settled files count as taken too early (fixed)

**Found by** independent testing of the fix of B4, and again by the test of the example archiver.

**How it showed.** A script took only settled files, and the job stopped with 65. It is a race, which showed in 2 of 9 runs of a stress script.

**Cause.** The lists of outputs were read twice, once for the files that are present and once for those that a script may take.
A fold in between dropped the files that had been taken, so they were present and not allowed.

**Fix.** Both come from one reading.

**A wrong guess.** The first fix was for another race, in which a script asks while a list is being folded. That race is real by reading, and its fix stays:
the fold looks again after it has replaced the list.

**Test.** `the_example_archiver_gets_every_history_file_right_while_nodes_are_lost`, which meets the race only rarely.
