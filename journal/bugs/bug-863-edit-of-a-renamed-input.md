# B863: A new command missed an edit of an input that the job had only renamed, linked or given another mode

**How it showed.** The job renamed `staged` to `input` and read it. After a commit it was killed, and the user edited `input` and ran the same command. That went on with the old values and ended with 0,
where it should have stopped with 2. So it did after a `link`, a `chmod`, or a renaming of the file's directory.

**Cause.** A changed input was dropped if its path was in the lists of outputs. Those have every file whose name or mode the job has changed.

**Fix.** The lists have each file's size and time. A file stays an input if it is older than the job, and each block has last listed it just as it was read. The lists are made a moment after the cut, so another file
under that name does not count as an edit if a rollback has put it there, or if the job has listed it anywhere.

**Test.** `a_file_that_the_job_has_only_renamed_linked_or_given_a_mode_is_still_an_input`, in `changed_inputs`.

**Cost.** A restore hashes such a file again, if it is small. An edit that keeps its size and its time still counts as the job's own: a first version stopped at that, and `files_at_random` on tmpfs showed that it can be.

**Limits.** See [B900](bug-900-renamed-input-is-edited-during-the-run.md).

**Found by** an independent tester.
