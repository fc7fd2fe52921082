# B845: `MPI_File_read_ordered` read nothing from an input in a read-only directory

**How it showed.** On Open MPI, with no failure: the call returned an error, which for files is not fatal. The program went on with its buffer as it was, and the job ended with 0.

**Cause.** Ranks share no memory, so Open MPI has to keep the shared file pointer in a file beside the input, as it does across machines in a plain run.

**Fix.** If a call that uses that pointer fails, and the file has none, the job is refused with 2. The message names the cure.

**Test.** `a_shared_file_pointer_that_open_mpi_has_no_place_for_is_refused` in `mpis.rs`.

**Cost.** A program that would have handled the error is refused too. One that takes MPI's functions by hand is not ([B55](bug-055-matched-receive-by-hand.md)).

**Found by** an independent tester.
