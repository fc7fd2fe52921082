# B1164 and B999: After a loss, the job's own rename of a directory passes for a script's answer (fixed)

**Who found it.** Independent testing of a job that is alone with its files. B999 is the same stop at a look, in other seeds of `files_at_random`.

**How it showed.** The job runs `rm -r input`, looks for `input/sst.nc`, and runs `mv next input`. After one loss it stopped with "what may be a second answer".

**Cause.** A path that had a file, then none, and then another looks like a second answer, unless the job has filled the name in that very directory. It has not if the file has come with its directory.

**Fix.** `Work::has_brought` excuses a file if the job has put a directory above it in place, and has not emptied the file's own entry. That directory must have been under a name
when the job first changed that name. So one that a script delivers under a name which the job has emptied is no excuse, and nor is one that the job has made.

**Not taken.** An earlier fix, which never shipped, asked whether the file was older than the rollback. That is a guess from a time.

**Cost.** The records of the names are read once more, just before what would have been a stop.

**Test.** `nor_is_a_file_that_comes_with_a_directory_which_the_job_has_moved`.
