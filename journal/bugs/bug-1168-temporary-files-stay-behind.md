# B1168: On one machine, files in `$TMPDIR` do not reach the next allocation (mostly fixed)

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
`--shared "$TMPDIR"` turns all of this off.

**At first the directory travelled only with an archive or in a batch job.** Elsewhere a new command compared the job's files with stamps, and stopped the run when it used one that had gone. That lost the run after
a reboot, and missed empty directories in silence. So the directory now always travels on one machine, also if `--env` names it, and the stamps are gone.

**What still stays behind** is a `$TMPDIR` on a file server, one that the user has called shared, and that of a second program with an `--env` of its own. No reboot empties the first two, but a batch system may.
So the look for the job's listed outputs there has been kept, and the run stops when it uses one that has gone. Deleting it would have turned that stop into a wrong result. Each snapshot also notes the directories, links and pipes that the job has made there (`note_made`), and those are looked for too.
A `$TMPDIR` that holds the working directory shares the fate of the journal.

**What that broke.** A job that was suspended, interrupted or had failed left a journal in `/tmp`. The command now removes one that knows of no file, once its nodes have ended. A node could not do that, since another's ranks may still run.

**Cost.** Every job on one machine now has a journal in its `$TMPDIR`.

**The edge.** At first a hard link across it, or the rename of a directory or a link, failed with `EXDEV`. A script that did not check went on without the file. Now no call gets that error from cutline.
- A hard link is made, as between any two journals. A write while the file has names on both sides ends the job with 2, since one journal would not hear of it.
  A program that copied at `EXDEV` and then wrote used to finish. Sending all such writes to the journal of shared files was tried in a rough form, without the marks of the link. One of two jobs was still refused, for a reason that was not traced.
  The other stopped at its first restore, since the other journal took the writes for a script's. A whole fix has to roll the two journals back as one. Giving `EXDEV` again would bring back the script that goes on without its file.
- A file that comes from the snapshot after a wipe is a copy, without its link. The run stops with 65 when it uses that name. Making the link again was not built, since the new `$TMPDIR` may be on another disk.
- A rename is made of calls that the journals can undo (`rank/crossing.rs`). The old name goes at once, and the new one comes at once, but for a moment there is only a name that begins with `.moving`.
  Directories and links get new inodes. At first the job ended with 2 if one of its processes was in such a directory, which broke `cd $TMPDIR/run; mv $TMPDIR/run out`.
  Now that process moves to the new directory at the next cut, or when one of its calls would notice (`rank/left_behind.rs`). The job ends with 2 only if it uses a descriptor of the old one, or if the new one has moved again before that.
  Each relative path that is not found, or that begins with `..`, costs a `readlink`. So does each program that is started by a relative path. A cut waits while a process is in a directory that is being renamed, since a restore would lose the hidden name.
- Refusing every such rename was not chosen, since it would stop `mv` and `shutil.move`, which had worked by copying.

**Tests.** `all_that_a_reboot_has_wiped_comes_back_without_an_archive`, `on_one_machine_temporary_files_reach_the_next_allocation_and_stay_at_the_end`, the tests about the edge in `real_temporary.rs`, and the cases of B1168. None makes a cut fall inside a rename.
