# B3423: Jobs that read one input through Open MPI's MPI-IO stop each other at a loss (fixed)

**Found by** independent testing of programs and wrappers.

**How it showed.** Two members of an ensemble only read one forcing file. After a loss one stopped with 65, because "another program" had changed `forcing.locktest.0`.

**Cause.** Open MPI makes and removes that probe beside every file that it opens. The name is the same in all jobs, and each journal took it for its own output.

**Fix.** While a thread is in `MPI_File_open`, the probe has a number of the job's own in the place of the rank (`guest/src/probes.rs`).
Leaving such names out of the journal was rejected, since a program's own file of that name would not be rolled back.
Copies of one suspended run have the same number, and so can still meet.

**Cost.** None that was measured.

**Test.** `fixed/b3423_two_jobs_read_one_input_by_mpi_io.py`, and the table in `probes.rs`.
