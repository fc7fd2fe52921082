# B911: Redone work read inputs whose directories somebody had exchanged after the rollback

**How it showed.** A model renames `first/input` and then `second/input` to one name, and reads each there. After the rollback somebody exchanged the two directories. The redone work read the inputs in the other order, and ended with 0.

**Cause.** The fix of [B808](bug-808-inputs-exchanged-after-a-rollback.md) compares the file under each name of each directory, and every directory still had its own.

**Fix.** The rollback also keeps the path of each directory from which the lost work has taken a file. If the redone work takes one from such a directory at the path of another, and opens it instead of the one that
was read, the run stops with 65. Nothing of this is compared once the lost or the redone work has itself moved or removed any directory, so a job that swaps its own goes on. A first attempt went by the recorded places
of the directories, and failed: the rollback records those anew, before the exchange.

**Tests.** `and_if_directories_above_the_inputs_are_exchanged` and the next, in `redone_inputs`.

**Cost.** Some 20 bytes for each such directory in B808's record. The rollback reads the notes once more, and so does each of B808's comparisons if there are two such directories.

**The rest.** That missed exchanged links to the directories, and any job that moves a directory. Now the source of each `rename` and `link` is noted like an input, by the path as the program spells it.
Redone work stops before it takes another file or directory from there, unless the job itself has put that in place. The test is in `redone_uses`.

**Found by** an independent tester, who tried to break the fix of B808.
