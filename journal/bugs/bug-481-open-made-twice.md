# B481: An open that had made a read-only file failed after a restore

**How it showed.** `files_at_random in_a_shared_folder` once ended with 0 and a wrong result. `open(O_RDWR | O_CREAT, 0555)` of a new name had given `EACCES`, and
the file was there.

**The cause.** An open that may read is made first, and is then counted and noted, so that redone work finds the same version. A cut can fall between the two, and
every cut that comes during the open does. A rank that was restored there closed the descriptor and opened the name again, in case the lost work had read
another version. But the first open had made the file, with a mode that the second could not get past. The close also dropped the program's `fcntl` locks on the file.

**The fix.** The rank asks again what the open is to find, and keeps its descriptor if that is the right version. It is closed only if another one has to take its place.

**The test.** `an_open_that_has_made_a_read_only_file_is_not_made_again_after_a_restore`, in `tests/tests/files/habits.rs`. Without the fix it failed four times in four.

**Cost.** None that we know of.

**Found by** the test suite.
