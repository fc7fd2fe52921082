# B2545: An output that was open at the cut came back after a script had moved it (partly fixed)

**Found by** independent testing of scripts beside a job.

**How it showed.** The job had written a log, closed it, and opened it again. After a commit a script moved it away, and a node was lost before the job had written anything. The rollback brought the log back, and its lines were there twice.

**Cause.** A taken output stopped a restore only if the lost work had shown something that could set a script off.

**Fix.** It also does so if the rollback has a record of the file, and would therefore bring it back (`undo/src/rollback/unasked.rs`).

**Left open.** If the script replaces the file instead, the rollback sets that aside and goes on without a stop. Once any script has asked `cutline confirm` or `cutline files --settled`, taken outputs are not looked for. A script that takes only settled files never takes an open one.

**Test.** `an_output_that_is_open_again_at_the_cut_does_not_come_back_once_it_is_taken`.
