# B974: Under heavy load on the disk, a job that shuffles its files got a wrong listing after a loss (open)

**How it showed.** `files_at_random::in_a_shared_folder` failed three times in about 50 runs on a disk that other tests kept busy, and never in 64 on tmpfs. No other program touches its files. The output of one failure was lost.
Once the job ended with 0, and rank 2's listing in step 6 had a file `in/y/c` that the plain run's lacks. Once sixteen restores failed, saying that another program had removed, replaced or edited `in/z/a`.

**Cause.** Not proven. Rank 2's step 7 links `x/a` to `y/c`, and its next call renames `x/c` to `z/a`. So each failure looks as if one call of the lost work had taken effect after the rollback had looked.
In the first, rank 2's node had been killed, and the restore began within 0.2 s. A killed process that waits for the disk inside such a call still completes it. That would be what is left of
[B73](bug-073-what-hangs-never-failed.md), on a disk that is only slow. That a fix of the fifth batch is the cause has not been ruled out.

**Left open.** A restore could wait until a dead node's processes on the same host have gone. It was found at the very end, so that was not built, and no case shows it at will.

**Found by** the test suite under load.

**The cause, found later, was another.** `Watch::save` writes two links, and a rank that was killed between them left a file that pointed to a path which did not keep it. The next rollback followed
that link before it swept it. It now sweeps first. 427 restores after kills timed by the clock had never shown this; killing at the Nth call does at once. The test is `tests/tests/files/killed_at_each_call.rs`, of which two sweeps fail without the fix.
