# B999: A "second answer" with no script

**How it showed.** `SEEDS=300..301` stops `files_at_random` in a shared folder, in some runs. So did a job whose ranks create, rename and remove files and exchange directories, through four losses.

**Cause.** A path that had a file, then none, and then another looks like a second answer. `second_answers::foreign_place` asks whether the job has filled the name in that very directory.
It has not if the file has come with its directory. Most such files are known as the job's outputs, but an input is not. Nor, by reading, is an output that an earlier rollback has rebuilt.

**Fix.** A file is no answer if the job has moved a directory above it, and it has had its name since before the oldest rollback whose work is being redone, or a rollback has made it.
Excusing all below a moved directory would miss a script that delivers each answer in one.
The test is `a_file_that_comes_with_a_directory_which_the_job_has_moved_is_no_second_answer`.
