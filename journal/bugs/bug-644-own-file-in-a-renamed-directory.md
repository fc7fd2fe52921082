# B644: After a power cut, the job's own file in a renamed directory passed for a delivery

**How it showed.** In the check of the promises (seeds 53004 to 53007). A model read its restart file, renamed the directory, made the next one there, and renamed the directory back.
After a power cut every resume stopped with 65, saying that another file had been delivered.

**The cause.** The note that the job was about to make the file, from [B121](bug-121-own-file-taken-for-a-delivery.md), had only a path. By the time of the rollback that led nowhere.

**The fix.** The note has the directory's identity.

**The test** is `a_file_that_the_job_has_made_while_its_directory_had_another_name_is_not_taken_for_a_delivery`, in `crates/node/files/tests/power_cuts`.

**Cost.** The path is resolved and its directory opened at each such call, and not only at the first. One more sync if the path has come to lead into another directory.

**Found by** the check of the promises.
