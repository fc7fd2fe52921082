# B853: An archive that is put back from a backup doubles the output of a job on one machine with `--local`

**How it showed.** Suspend, back the archive up, resume, suspend, put the backup back, and resume with an empty `--dir`. The log had a line twice, and the exit code was 0.

**Cause.** With `--local`, the undo records of local nodes lie in the archive, and go back with it. The mark of B40 was kept only for a job with no archive.

**Fix.** Such a job has the mark too. The ranks name their latest undo record in it, and its length is the newest commit that the archive has noted. A resume stops with 65 if the archive lacks either. The limits of [B40](bug-040-old-copy-of-dir.md) hold here too, and are listed under that number: a working directory that cannot be written has no mark, and one without extended attributes has only its length.

**Test.** `an_old_copy_of_an_archive_that_holds_the_undo_records_is_refused_unless_the_files_are_as_old`, in `tests/tests/cluster/identity.rs`.

**Cost.** For such a job, a hidden file in the working directory, one sync of it for each commit, and an attribute that is set when undo records are synced.

**Found by** an independent tester.

**Since then.** The marks that this page describes are gone; see [journal-beside-the-files.md](../journal-beside-the-files.md).

**With the archive's history.** The stop had come to rest on a journal's floor, which history holds back. On one machine that does no harm: the journal lies beside the files, and takes them back to the old copy's snapshot.
A cluster's journal of shared files can still lie in the archive.
A resume therefore compares the incarnations: the journal of shared files must know every one in which a block has run in the working directory. That also covers a lost run that never committed.
