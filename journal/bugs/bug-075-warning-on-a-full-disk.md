# B75: A warning on a full disk killed the job

**How it showed.** With `--events` and standard error on one file system that filled up, the command died of SIGABRT,
and all its local nodes with it.

**The cause.** The warning about the events file was printed with `eprintln!`, which panics if the write fails, and a
panic aborts the process. Some thirty other places used the same macros, four of them inside ranks.

**The fix.** `say!` (and `complain` inside a rank) drops a line that cannot be written. `answer!` prints what a command
such as `status` has to tell; if that fails, the command says so and returns 69 instead of 0. Clippy now refuses the
standard macros everywhere but in tests and in the tools that no job depends on.

**The test.** `a_warning_that_cannot_be_written_does_not_end_the_job` in `tests/tests/files/io_errors.rs`.

**What it cost.** Nothing.

**Found by** the review of hangs, at 493d1ef.
