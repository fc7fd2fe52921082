# B83: Harmless calls ended the run late, with 2

**How it showed.** `tar -r` in a child ended the run, for a tape request that it tries on any archive. So did the first snapshot
that met a connection to a data server, after months of model time in which none had. On a cluster, so does `cmd > /tmp/x; rm /tmp/x`.

**The cause.** Every unknown `ioctl` was refused, and so was every socket that stayed for a second.

**The fix.** An unknown `ioctl` on a regular file or a directory is answered with `ENOTTY`, and the kernel never sees it. A
connection costs the snapshots that meet it. It is refused only after 30 s in a rank that has never been saved.

**The tests.** `a_request_for_tapes_that_tar_tries_on_a_file_does_not_end_the_run` and
`a_connection_costs_only_the_snapshots_that_meet_it` in `tests/tests/hangs.rs`.

**What it cost.** A request that a parallel file system would have served now fails, as it does on other file systems.

**What is left.** The scratch file in `/tmp` is still refused on a cluster, with the advice to use `$TMPDIR` or `--exclude`.
