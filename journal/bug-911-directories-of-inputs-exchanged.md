# B911: Redone work read inputs whose directories somebody had exchanged after the rollback (open)

**How it showed.** A model renames `first/input` and then `second/input` to one name, and reads each there. After the rollback somebody exchanged the two directories. The redone work read the inputs in the other order, and ended with 0.

**Cause.** The fix of [B808](bug-808-inputs-exchanged-after-a-rollback.md) compares the file under each name of each directory, and every directory still had its own.

**Fix.** The rollback also keeps the path of each directory from which the lost work has taken a file. If the redone work takes one from such a directory at the path of another, and opens it instead of the one that
was read, the run stops with 65. Nothing of this is compared once the lost or the redone work has itself moved or removed any directory, so a job that swaps its own goes on. A first attempt went by the recorded places
of the directories, and failed: the rollback records those anew, before the exchange.

**Tests.** `and_if_directories_above_the_inputs_are_exchanged` and the next, in `redone_inputs`.

**Cost.** Some 20 bytes for each such directory in B808's record. The rollback reads the notes once more, and so does each of B808's comparisons if there are two such directories.

**Left open.** The notes have resolved paths, so nothing is seen if symbolic links to the directories are exchanged: `b911_links_to_inputs_directories_are_exchanged.py`. Nor is it in a job that moves or removes a directory,
if the lost work had taken nothing from one of the two, or if a power cut or a lost client of a file server has taken the notes. Nothing was tried for those.

**Found by** an independent tester, who tried to break the fix of B808.
