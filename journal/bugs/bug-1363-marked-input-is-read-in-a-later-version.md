# B1363: After a power cut, an input that the job has only marked is read in its later version (fixed, never released)

**Who found it.** Independent testing of the fix of [B1160](bug-1160-power-cut-shows-a-files-future.md).

**How it showed.** The job reads `forcing`, and marks it by `chmod`, `touch` or an appended line. A script rewrites it in place. After a power cut the redone work read the new bytes, cut to the old size, and ended with 0.

**Cause.** That fix voided all reads of a file that the job went on to change, and left the file to the rollback. But the notes by which a rollback sees an outsider's edit had gone with the power.

**Fix.** After a power cut, an open from before the job's first change still binds. It is known by its epoch, and by the file's having had no record yet. The job's later states stay void. It costs a comparison of that file.

**Not taken.** Making no record for a change of attributes would leave the bug for an append.

**Left as it is.** The rollback still cuts the script's version to the old size, as it did before.

**Test.** `what_the_job_has_read_before_it_has_marked_an_input_is_replayed_after_a_power_cut`.
