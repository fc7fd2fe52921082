# B1840: An edit of a renamed input passed for the job's own (fixed)

**Found by** a rerun of the generated cases, in which `renamed map append after resume two` ended wrongly with 0 once.

**How it showed.** Redone work renamed an input, and a script appended to it. After a commit, or the end of the renaming rank's block, redone work saw the new bytes too early.

**Cause.** A block lists a file that it has only renamed among its outputs, with whatever size and time that has by then. A listed version counted as the job's.

**Fix.** Not for the very file that the lost work has seen, if the lists say that the job has only named it. That holds for opens, looks and open files. It costs one more reading of the lists when such a file differs.

**Test.** `an_edit_of_a_renamed_input_is_not_the_jobs_for_being_listed_with_its_outputs`, which covers the look.
