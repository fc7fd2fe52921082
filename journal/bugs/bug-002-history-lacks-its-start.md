# B2: A history file lacked its start

**How it showed.** A slow script removed a file that the model was making again, and that it opened for each record. The model went on in an empty file,
and ended with 0, or died of the missing one.

**Cause.** Five ways past the watch. A creation with `O_TRUNC` ended it. An open without `O_CREAT` did not ask it. It left out files on a machine's own disk,
names that were absent at a second rollback, and files of a child that had exited without `close`. Such a file counted as open for good, so it was also cut back under a reader.

**Fix.** That of [B1](bug-001-archiver-takes-half-a-file.md): the marks come from the lost work's notes, and every call that names a marked path first has
its file put back. A child's exit now counts as closing its files.

**Tests.** In `late_archiver`: `files_that_are_deleted_while_open_or_between_two_records_come_back_without_a_restore`,
`it_may_also_outlast_the_files_being_finished_and_rolled_back_once_more`, `a_child_that_exits_without_closing_has_finished_its_file_all_the_same` and
`on_a_machines_own_disk_they_come_back_and_go_on_to_the_spare`.

**Cost.** A call on a marked path takes a lock in the journal, twice. A child that has written lists its descriptors at its exit.

**A sixth way: renamed files.** A file that the job began under another name, renamed and went on writing was not watched. Now the first change after a rename is
noted under the new name, and only the closes from then on are counted. The repeated rename hands the file to the mark. A first version kept the mark through
every rename, and took ranks that raced for one name for scripts; it now does so once. The test is `a_file_that_the_job_renames_and_goes_on_writing_is_put_back`, in
`crates/node/files/tests/scripts`. Several files of one name are still not watched: see [B1](bug-001-archiver-takes-half-a-file.md).

**Found by** the review of the rollback beside other programs, at 493d1ef.
