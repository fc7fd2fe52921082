# B1163: After a loss, rewriting a restart file passes for a script's answer (fixed)

**Who found it.** Independent testing of a job that is alone with its files.

**How it showed.** The job rewrites a file of more than 1 MiB that it still has open for reading. The first snapshot after a restore stopped with "what may be a second answer", and so did every resume.

**Cause.** Such a file is emptied by putting a new one in its place, if nobody else has it open. The name was noted as emptied before that was known, and the note stayed when the swap was given up.
The file that had never left then passed for a delivery.

**Fix.** The note comes just before the swap, and is taken back unless that is made. It costs nothing.

**Not taken.** Never counting the file that is said to have left as a delivery would miss a script that answers in the request's own file, and hands that back.

**Test.** `a_large_file_that_the_job_rewrites_while_it_has_it_open_is_no_second_answer`.
