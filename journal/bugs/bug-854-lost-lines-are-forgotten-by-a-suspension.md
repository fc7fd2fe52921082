# B854: Lines that could not be written are forgotten by a suspension, and the resumed job returns 0

**How it showed.** With `>> run.log 2>&1`, writes to the log failed for a while. The job was later suspended and resumed. It returned 0, the log lacked a line, and the only warning had gone to the same failing file.

**Cause.** Only the printing process knew of the loss. The transcripts count such lines as printed.

**Fix.** The printer makes `lines-lost` beside the job's transcripts before it records those lines, and tries again for as long as that fails. A printer looks for it at each restore and when it takes over, and a command looks into its own `--dir` at the end, or if it finds the job finished. It goes when all lines are printed again.

**Test.** `lines_that_a_file_has_not_taken_are_remembered_through_a_suspension_until_all_are_printed_again`, in `tests/tests/process/streams.rs`.

**Cost.** One more look into `--dir` or the archive at each restore.

**Found by** an independent tester.
