# B2543: A job that was alone stopped after one node's ranks had tidied up and ended (fixed)

**Found by** independent testing of jobs that nobody touches.

**How it showed.** All ranks of a block removed or compressed an output that a commit had listed, and ended. Others went on, and a later snapshot committed. Every restore from it stopped, and blamed another program.

**Cause.** Each snapshot lists which of a block's outputs have gone. A block that has ended takes part in none, so its list still had the file, and the commit had dropped the record of the removal. The same held if another block removed it.

**Fix.** When a block ends, its list says that no later snapshot counts on any of its outputs (`end_list` in `files/src/agent/outputs.rs`).

**Cost.** None since a block that runs on takes those files over ([B4](bug-004-marker-comes-twice.md)). If the disk has no room for that entry, the stop remains.

**Test.** `the_files_of_a_block_that_has_ended_may_be_removed_by_the_job`.
