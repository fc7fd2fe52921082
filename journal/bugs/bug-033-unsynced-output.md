# B33: A power cut dropped printed lines

**How it showed.** After `suspend`, `snapshot` or exit code 0 the power failed, and `>> run.log` had 20 or 0 of 40 lines. The resumed job ended with 0.

**Cause.** The snapshot said durably that the lines were printed, and the file had never been synced.

**Fix.** The printer writes a batch, syncs it if the sink is a regular file, and only then records and confirms it. The file's directory is synced once.
After a failed sync the batch goes to `unprinted.out`, and the command returns 65.

**Tests.** `a_power_cut_takes_no_line_that_counts_as_printed` and `lines_whose_sync_fails_are_kept_and_the_exit_code_is_not_0`, in `redone_output.rs`.

**Cost.** One `fdatasync` for each batch. Lines gather meanwhile, so the ranks do not wait. A printer that is killed during the sync repeats that batch.

**Behind `tee`.** If the pipe's reader is `tee`, the printer opens its files through `/proc`, waits up to a second for each batch to arrive in them, and syncs
them. The test is `a_power_cut_takes_no_line_from_behind_tee`.

The file of an `srun` on the printer's machine is synced in the same way, which has no test of its own.

**Left open.** Behind any other reader, syncing is up to that reader, since a pipe carries no answer: the case is `b032_resume_through_a_relay_loses_earlier_lines.py unsynced`. A cut
in the middle of a write may leave part of a line in front of its repetition.

**Found by** the review of Slurm, ssh and other set-ups, at 493d1ef.

**Closed** by [keeping-the-whole-log.md](../keeping-the-whole-log.md). What a reader does to its own file is a limit, and the case above has made way for `tests/tests/process/kept_logs.rs`.
