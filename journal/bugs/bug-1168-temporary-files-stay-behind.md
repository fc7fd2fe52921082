# B1168: On one machine, files in `$TMPDIR` do not reach the next allocation (fixed with an archive or in a batch job, and otherwise a stop)

Found by independent testing of real programs.

**How it showed.** A job kept a scratch file in `$TMPDIR`, and was suspended into an archive. The next allocation had an empty `$TMPDIR`.
Under the same name the job ended with 0 and a wrong sum. Under another it failed for good, or stopped with 65 and blamed a script.

**Cause.** On one machine all files count as shared, so those in `$TMPDIR` were rolled back but were in no snapshot.

**Fix.** With an archive or in a batch job, the real `$TMPDIR` is a directory that travels (`Role::RealTemporary`, `files/src/real_temporary.rs`).
It has a journal of its own, which shares its fate, and what the job has changed there is in each piece. It is never listed or compared, since it is often
`/tmp`. A note in the journal of shared files says which directory it is. The job stays there while that exists, and otherwise moves to the new command's,
where `former_temporary` leads the old paths. A job without a commit always moves, since its new ranks are told the new path; its work in the old one is undone.

**Options that were dropped.**
- `--local "$TMPDIR"` as a default lists and hashes all of `/tmp`, and takes a cleaned directory with the same inode for one whose journal was deleted.
- The cluster's directory for each block hides staged inputs, parts the blocks, and deletes the results.
- Leaving the files to the shared journal, with a copy in the piece, fails once lost work has touched them: the rollback takes them for taken by a script.
- Always moving to the new `$TMPDIR` would redirect all of `/tmp`, if that was the first.

**What failed on the way.** A block had a file open that came with another block's piece, and found it missing or old. So each waits for all to have placed theirs.
And a cut often falls inside a call, after its path has been looked at, so the restored call went to the old directory. One that fails is now made again if its path
leads elsewhere by then. That also concerns a cluster's ranks that have resolved their link.

**Cost.** The files that a job changes in `$TMPDIR` are copied into its snapshots, and each snapshot syncs one more journal. Neither was measured.
Renaming a directory or a symbolic link across the edge of `$TMPDIR` gives `EXDEV`, as on a cluster. `--shared "$TMPDIR"` turns all of this off.

**Where the directory does not travel,** a new command looks for the job's listed outputs in it, and the run stops when it uses one that has gone, as in [B1571](bug-1571-cleaned-tmpdir-is-not-refilled.md).
That takes two syncs at the job's start. Letting it travel for every job would refuse hard links out of `/tmp` that 882756b8 allowed.
The tests are `a_file_that_the_job_has_removed_itself_is_not_missed` and `b1168_reboot_empties_tmpdir.py`.

That also holds for a `$TMPDIR` that is set with `--env` (`b1168_tmpdir_from_env_is_emptied.py`), and by the notes of [B1660](bug-1660-input-is-staged-over-the-jobs-file.md) for symbolic links
(`so_does_a_link_that_has_gone_from_a_directory_that_does_not_travel`).

**Left as it is.** Such a run is lost (`b1571_wiped_temporary_file_stops_the_run.py`). The loss goes unnoticed for a job that 882756b8 has begun, which keeps that build, for a `$TMPDIR` that holds the working directory, and for empty directories. Missing those would stop every job that makes a scratch directory anew after a reboot. A journal that is deleted alone from `$TMPDIR` looks like a cleaned directory, so files that lost work has made there stay.

**Test.** `on_one_machine_temporary_files_reach_the_next_allocation_and_stay_at_the_end`.
