# B83: Harmless calls ended the run late, with 2

**How it showed.** `tar -r` in a child ended the run, for a tape request that it tries on any archive. So did the first snapshot
that met a connection to a data server, after months of model time in which none had. On a cluster, so does `cmd > /tmp/x; rm /tmp/x`.

**The cause.** Every unknown `ioctl` was refused, and so was every socket that stayed for a second.

**The fix.** An unknown `ioctl` on a regular file or a directory is answered with `ENOTTY`, and the kernel never sees it. A
connection costs the snapshots that meet it. It is refused only after 30 s in a rank that has never been saved.

**The tests.** `a_request_for_tapes_that_tar_tries_on_a_file_does_not_end_the_run` and
`a_connection_costs_only_the_snapshots_that_meet_it` in `tests/tests/cluster/hangs.rs`.

**What it cost.** A request that a parallel file system would have served now fails, as it does on other file systems.

**Scratch files on a machine's own disk.** Only a file that was created for reading and writing was let through, and only the process that had
made it could remove it. Now any new name there is judged at the cut. Whether a name is the job's is read from the node's journal, so all processes
agree. A job that has been saved loses only the snapshots that meet such a file, and is refused after ten minutes of that, with its commit intact.
What was there before the job still cannot be changed. Before the first snapshot, a new name outside a directory like `/tmp` is still refused at once,
since that costs nothing. The test is `scratch_files_beside_the_working_directory_cost_only_the_snapshots_that_meet_them`, in `crates/node/files/tests/disks`.

A result that is written to `/tmp` is now refused at a snapshot or at the end, and no longer at the call.

**Found by** the trial of real applications and tools, at 493d1ef.
