# B757: A second restore of one snapshot took an open file that had followed its rank for a replaced one

**How it showed.** Once in some twenty runs of `files_at_random::on_machines_own_disks` with faults at other times. A block came to a new disk, a rank was killed before the next commit, and the run
stopped with 65: a file that the job had made and had open "has been replaced since".

**Cause.** The first restore makes the file from the piece, and does not compare it. The second finds it there, with another inode than at the snapshot, so only its hash can tell. It has none
if the job had renamed it just after the cut, or if it is large and still being hashed.

**Fix.** An open file without a hash is the same if the piece has it, with that size and that time to the nanosecond.

**Test.** `an_open_file_without_a_hash_that_has_followed_its_rank_is_the_same_at_the_next_restore`, in `changed_inputs`.

**Cost.** If somebody replaces such a file with another of that size and time, it goes unnoticed, as an edit in place does.

**Found by** `files_at_random`, run with other seeds or faults than the test suite's.
