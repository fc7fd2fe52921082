# B440: Blocks that were packed on one machine wrote to each other's scratch files

**How it showed.** Two blocks each wrote `/tmp/s`, used it and removed it. On machines of their own that is right. Once `--pack` or a smaller
allocation had put them on one, both wrote to the same file, and the job committed and ended without a word.

**Cause.** Since [B83](bug-083-harmless-calls.md) a scratch file belongs to the job, and no longer to the process that made it. Neighbours were
held apart only in the directories that travel.

**Fix.** Before a block is saved, and at its end, the paths that it has changed or used are compared with the names that each other block of the node
has made on the machine's own disk since the last commit. If they have one in common, the run stops with 65 and its commit intact.

**Test.** `packed_blocks_commit_nothing_once_they_have_had_scratch_files_of_one_name`, in `crates/node/files/tests/disks`.

**Cost.** Packed blocks that use one name in turn are stopped too, since the journal does not tell the order. Names in `$TMPDIR`, or with the rank in them, are safe.
The ranks of every node with several blocks now list the paths that they use, also if the working directory is shared.

**Found by:** not recorded.
