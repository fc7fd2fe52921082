# B3424: Python was made unbuffered wherever its output went (fixed)

Independent testing of ordinary scripts, by a model, found this. With no fault, redirected Python steps tore their lines, changed their order, or lost all but 64 KiB of a write that a signal had cut short.

**Cause.** The agent set `PYTHONUNBUFFERED` to imitate `mpirun`'s terminal, and every descendant inherited it. The first process of a rank also buffered C's output by line on any pipe.

**Fix.** The variable is left alone. While Python makes its standard streams, `isatty` says that the job's own pipe is a terminal, so Python buffers by line there and only there. Later questions get the truth. Saying so to every program, or giving ranks a real terminal, would have put colours and columns into logs that have had none.

**Test.** `python_prints_by_line_to_the_jobs_output_and_by_block_to_a_file` in `tests/tests/process/wrapper_habits.rs`.
