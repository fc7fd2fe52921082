# B1031: A delivery into a directory of the lost work is lost

**How it showed.** Lost work made a directory, a script put a file there, and the work listed the directory and removed it all. The redone work found it empty, and ended with 0.

**Fix.** Every name that the job makes in a new directory is first recorded as free. So one that is first recorded with a file has got that from somebody else. The rollback cannot put it back, and stops under `--if-taken stop`.
The test is `and_a_delivery_into_a_directory_that_the_job_has_made_and_removed`.
