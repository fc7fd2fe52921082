# B28: `--from N` was ignored, or destroyed the newest commit

**How it showed.** On a cluster that had been suspended into its archive, or whose coordinator had an empty disk, `--from 1` resumed from
snapshot 2 and returned 0. With a piece of N gone, `--from N` ended with 65 and left nothing of the good newest commit.

**Cause.** The coordinator went back in its very first write, silently not at all if it did not know N, and before any node had listed its
pieces. A machine with no record did not pass the option on, and a ledger that was founded on the archive forgot the older commits.

**Fix.** Every machine passes `--from` on. The coordinator goes back only when it could place the blocks of N, and otherwise waits or stops
with everything as it was. An N that was not kept gives 2. So does a `--from` on a machine that joins a job which is running without having gone
back there. Before its node starts, each command reads every byte of its own copies of N.

**Tests.** The four `from_*` tests in `tests/tests/cluster/identity.rs`. The simulator's
oracle now protects the newest commit until the ledger records the retreat, not only until the user asks.

**Cost.** One more reading of snapshot N, and one more write of the ledger.

**Lost undo records.** The newest commit was still given up if N's undo records were lost, or if a cluster had N only in its archive and it was damaged
there. Each command now reads the records of the shared files from N on, and the machines that hold a block's newest piece read the archive's copy of N.
The test of the first is `nor_for_one_whose_undo_records_are_lost`. The second has none.

**Removed output.** The rollback could still refuse for a file or a directory that somebody had removed, and the newest commit was gone by then. Each command now
rehearses it first: it looks and decides as the rollback does, and writes nothing down. A refusal counts unless another machine has begun a restore meanwhile. The test is
`from_gives_up_no_commit_for_one_whose_files_have_been_removed`. What is removed after the rehearsal still stops the job, as it would at any restore.

**Found by** the review of commits, at 493d1ef.
