# B2303: Under `ulimit -f` each snapshot kills nodes (fixed)

**Found by** testing with set-ups that users have reported of other systems.

**How it showed.** With a limit of 48 MB and 64 MB of state, nodes died of SIGXFSZ until the job waited for machines for ever.

**Cause.** A piece was written to one pack, of any size.

**Fix.** A piece begins a new pack where the last would pass the limit. An index could always name many packs, so the format is the same.
The command and the agents also catch SIGXFSZ, so any other file that grows too large gives an error. The ranks still get that signal, as under `mpirun`.

**A wrong guess** was that 8 MiB would then do. Shared memory counts as a file: each rank has 20 MiB with its agent, and the rings between a node's ranks take up to 4 MiB a rank. The first test failed there, sixteen restores in a row.
So the command refuses, by name, a limit under 32 MiB or 5 MiB for each rank of a node, and under 80 MiB where it runs etcd, whose log has files of 64 MB.

**Option.** Raising the soft limit for the agents would not help under a hard one, which is what sites set.

**Left.** Nothing splits the log of what one rank prints, so a rank that prints more than the limit, and than its agent holds in memory, stops the job with 2 and the limit's name.

**Test.** `tests/tests/storage/file_size_limit.rs`.
