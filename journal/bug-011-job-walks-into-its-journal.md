# B11: The job's own `find`, `chmod -R` or `tar` walked into the journal

**How it showed.** With the journal or `--dir` in the working directory, a model that ran `find . -type l -delete` deleted its undo records, and
the next loss ended the run with 65. `chmod -R g+rX .` cost sixteen restores and then 65. `find . -type f | xargs md5sum` and `tar c .` gave other
results than a plain run, with exit code 0.

**The cause.** Listings handed out every entry, and changes inside a journal passed unrecorded.

**The fix.** `crates/files/src/reserved.rs` says which paths are cutline's: the job's journals, other jobs' journals beside them, and the names that cutline
uses in `--dir` and in the archive. Every listing of a rank or a child leaves them out, and a call that would change one fails with `EACCES`. `--dir` and the
archive themselves are left out too, unless they also hold files of the user's. So `--archive .`, or output beside the archive's notes, works as before.
Only `cutline` itself, as a child, sees everything.

That first made `mkdir` of `--dir` or the archive fail with `EACCES` too. A model whose output directory is the archive, or lies below it, accepts only
`EEXIST`, and now gets that again.

**The tests.** All of `tests/tests/housekeeping.rs`.

**What it cost.** One more `readlink` for each file that is opened for writing. A job cannot remove a directory that holds its own journal or `--dir`.
A program that is started under `--exclude` because it is static still sees everything.
