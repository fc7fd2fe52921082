# B2545: An output that was open at the cut came back after a script had moved it (fixed)

**Found by** independent testing of scripts beside a job.

**How it showed.** The job had written a log, closed it, and opened it again. After a commit a script moved it away, and a node was lost before the job had written anything. The rollback brought the log back, and its lines were there twice.

**Cause.** A taken output stopped a restore only if the lost work had shown something that could set a script off.

**Fix.** It also does so if the rollback has a record of the file, and would therefore bring it back (`undo/src/rollback/unasked.rs`).
It stops too if the script has put another file or a link in its place (`replaced_open_outputs` in `undo/src/rollback/audit.rs`).

**A wrong guess.** The first form of that check asked for the file's pin, to tell a replacement from a copy of the whole directory. It passed its test, and missed the replacement in half of a dozen whole jobs, since the pin goes once the journal has a copy.
Now another kind or size counts too.

**A file of the same size** counts if its directory is still the one that the record names, since in a copy of the whole directory that is another too. The check also runs on a machine's own disk, but not in `$TMPDIR`, which job scripts stage again.

Once any script has asked `cutline confirm` or `cutline files --settled`, taken outputs are not looked for. A script that takes only settled files never takes an open one.

**Tests.** `an_output_that_is_open_again_at_the_cut_does_not_come_back_once_it_is_taken` and `an_open_output_that_a_script_has_replaced_stops_the_restore_although_no_work_is_lost`. The whole job is `fixed/b2545_open_output_is_replaced_by_one_of_its_size.py`.
