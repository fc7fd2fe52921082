# B756: A resume was refused for an input that nobody had changed, because it had never got its hash

**How it showed.** After a power cut, `files_at_random::in_a_folder_that_is_shared_unawares` ended with 2: an input "has been written or replaced, and has no hash to compare". It had its old
inode, size, time and bytes.

**Cause.** A node tried once to hash an input, by its name, just after a rank had opened it. If the job had moved or changed the file by then, there was no hash, also after a rollback had put
the file back. The next restore noted its time of change, and any pin moved that. With the journal on another file system one rollback was enough, since that makes a removed file anew.

**Fix.** A small input that lacks its hash is tried again at each snapshot and each restore, and its time of change is noted only with the hash. A file without a hash that a rollback has
made, with the size and the time that were read, is the same input.

**Tests.** `an_input_that_could_not_be_hashed_at_first_may_be_touched_by_work_that_is_lost` and `an_input_without_a_hash_may_be_made_again_by_a_rollback`, in `changed_inputs`.

**Cost.** One `open` at each snapshot for a small input that still has no hash, and a byte for each input in a piece.

**Found by** the test suite.
