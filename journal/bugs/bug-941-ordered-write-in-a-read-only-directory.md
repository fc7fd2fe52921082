# B941: `MPI_File_write_ordered` wrote nothing to a file in a read-only directory

**How it showed.** On Open MPI, with no failure: the call returned an error, which for files is not fatal. The file stayed empty, and the job ended with 0.

**Cause.** As in [B845](bug-845-ordered-read-in-a-read-only-directory.md), whose fix asks for the position to learn whether the file has a shared pointer.
For a file that is open for writing, Open MPI falls back on `sharedfp/individual`, which reports success for that and leaves the position as it was.

**Fix.** A position that is not filled in counts as no pointer, and the job is refused with 2. That goes for the program's own `MPI_File_get_position_shared` too.

**Test.** `a_shared_file_pointer_with_no_place_is_refused_for_a_writable_file_too` in `mpis.rs`.

**Cost.** On Open MPI, each `MPI_File_get_position_shared` is made twice. A program that would have handled the error is refused too.

**Found by** an independent tester.
