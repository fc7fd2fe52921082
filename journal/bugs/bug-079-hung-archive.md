# B79: A hung or locked archive stopped output, archiving and the end

**How it showed.** With an archive that did not answer, lines were no longer printed and the command did not end. A node that froze while it wrote to the archive kept its block's lock: nothing more was archived, and a suspension never ended.

**The cause.** The printer keeps its transcripts in the archive, and the command clears up there. Neither had a deadline, and nor had the lock.

**The fix.** That work goes through an aide (`node/aide.rs`), and counts as failed after `--rank-timeout`, with a warning that names the archive. The transcripts then stay in memory, as on a full disk. With local nodes the aide is a process, because a thread that is stuck in the kernel would keep the command from returning.

A writer that cannot have a store's lock within 2 s takes the next store, `block-N.2`. Breaking the lock would have let the thawed node delete what it does not know. Readers take no lock, and use the store that has the piece.

**The tests.** `an_archive_that_hangs_is_named_and_holds_up_neither_the_output_nor_the_end` in `hangs.rs`, and `a_lock_that_a_node_never_gives_back_holds_up_neither_archiving_nor_a_resume` in `archive.rs`.

**Left open.** On a cluster the command is its node. If the file system's waits cannot be killed, unlike those of NFS, the kernel keeps that process until they end, and the command does not return
(`limits/b079_node_outlasts_its_job_in_a_frozen_archive.py`). No program can end a thread in such a wait, so something of the job stays on the machine whatever we do, and holds a Slurm step as well. Only the command's return could be
had, by writing the archive's pieces from another process. That has not been built. A command that is started while the archive hangs waits for it.

**Found by** the review of hangs and the review of commits, at 493d1ef.
