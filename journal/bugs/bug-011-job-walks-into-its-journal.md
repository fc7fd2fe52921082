# B11: The job's own `find`, `chmod -R` or `tar` walked into the journal

**How it showed.** With the journal or `--dir` in the working directory, a model that ran `find . -type l -delete` deleted its undo records, and
the next loss ended the run with 65. `chmod -R g+rX .` cost sixteen restores and then 65. `find . -type f | xargs md5sum` and `tar c .` gave other
results than a plain run, with exit code 0.

**The cause.** Listings handed out every entry, and changes inside a journal passed unrecorded.

**The fix.** `crates/node/files/src/reserved.rs` says which paths are cutline's: the job's journals, other jobs' journals beside them, and the names that cutline
uses in `--dir` and in the archive. Every listing of a rank or a child leaves them out, and a call that would change one fails with `EACCES`. `--dir` and the
archive themselves are left out too, unless they also hold files of the user's. So `--archive .`, or output beside the archive's notes, works as before.
Only `cutline` itself, as a child, sees everything.

That first made `mkdir` of `--dir` or the archive fail with `EACCES` too. A model whose output directory is the archive, or lies below it, accepts only
`EEXIST`, and now gets that again.

**The tests.** All of `tests/tests/files/housekeeping.rs`.

**What it cost.** One more `readlink` for each file that is opened for writing. A job cannot remove a directory that holds its own journal or `--dir`.
A program that is started under `--exclude` because it is static still sees everything.

**A clash of names.** With `--dir .`, a model's `logs/model.log` failed with `EACCES`, and one that took no heed ended with 0 and without that file. Opening one of
cutline's names in the working directory for writing now ends the run with 2, and says to give `--dir` a directory of its own. The test is
`a_model_that_needs_one_of_cutlines_names_in_its_own_directory_is_refused_and_not_left_without_its_file`.

**Left open.** A job cannot remove its own working directory while the journal is in it (`limits/b011_job_removes_its_working_directory.py`). The journal
has to share the fate of the files, and has to outlast that removal in order to undo it. Pretending that the directory had gone would need every later call
to keep up the pretence.

**Found by** the trial of real applications and tools, at 493d1ef.
