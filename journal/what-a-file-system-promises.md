# What a file system promises (B2204, B2205, B2207)

## The problem
The journal knew two kinds of place: a disk of this machine, and "a file server", by which it meant NFS. NFS commits a change of a name before it answers, and a file when it is closed. So no record on a
server was ever synced. Reading the sources and manuals of Lustre and GPFS showed three mistakes. Neither was at hand, so none was seen to happen.

| Bug | What was assumed | What is so |
|---|---|---|
| B2204 | A link is durable when the call returns. | Lustre's servers answer first and commit later (its manual, "Lustre Recovery"). A power cut could keep an append and lose its record, and lines would be doubled. |
| B2205 | `syncfs`, and `fsync` of a directory, make things durable. | Lustre has no `sync_fs`. Since 2.16 (LU-11404) it ignores the sync of a directory, and asks the metadata server only at a file's first sync. FUSE does not pass `syncfs` on. |
| B2207 | A write shows in a file's times at once. | With `mmchfs -E no`, GPFS shows it minutes later (IBM, "Exceptions to Open Group technical standards"). Only `mmlsfs` shows that setting. |

## The design
[`kinds.rs`](../crates/node/private/src/kinds.rs) has one row for each type that `statfs` gives. A row says only what is known, and every other field has the safe value. It has replaced nine lists of types.

On every server but NFS, and on FUSE and unknown types:
- A record is synced before its change, and before the notes mention it. Nothing is put off to the commit. A client cannot tell that its server has lost power, so a note without its record would pass for damage.
- An output is synced when it is closed. A rollback counts on the bytes of a closed file, and a Lustre client keeps them in its cache.
- A commit and a rollback sync each file and directory, however many. One that has been moved and has no pin is searched for. So it is after `MPI_Abort` with 0.
- Unless the times are known to be prompt, a small input is hashed at each open, and not only until the clock has ticked.

On Lustre a directory is synced by syncing a new file in it. The archive, the stores and the ledger use the same function.
A directory that is striped over several metadata servers gets one such file on each. An `ioctl` lists them ([`stripes.rs`](../crates/node/private/src/stripes.rs)), and the file's name says which server is to have it.
The test's mock answers that request as Lustre's source does.

| Option for that file | Result |
|---|---|
| A hidden name | Not built. In the job's own directories it would make a rank's `rmdir` fail, and move the directory's time. The gate of [B100](bugs/bug-100-returning-nfs-client.md) once had that fault. |
| One file in the journal for all directories | Not built. Another directory may be on another metadata server. |
| **Lustre's own nameless file** | Chosen. A name that begins with `.^L^S^T^R:VOLATILE` is never entered in the directory. |

## The tests
`other_kind.c` answers `fstatfs` for a mount of memory with any type, through seccomp, and logs the calls that write, name or sync there. So the product has no switch for it. The three tests of
`tests/tests/files/file_servers.rs` replay that log by each kind's rules. All failed before. The first also holds that NFS still needs no sync.

## Wrong guesses
- *B2207 is cured by taking GPFS out of `has_fresh_status`.* That would have missed more edits. Where the status is not fresh, a rollback needs both the time and the bytes to differ, and GPFS's sizes and pages are right.
- *`fsync` of each output is enough on Lustre.* A second one leaves a new mode out, so the file's directory is synced too.

## What is left
- Nothing here has run on Lustre or GPFS, and the cost was not timed. It is some syncs for each first change of a name or a file in an epoch, and one for each close of an output.
- A file system that ignores `fsync` cannot be helped.
- A new job is refused if `mmlsfs` says `-E no` of a GPFS that its command works in or names (`run/lagging_times.rs`). On any other that lags, it is [refused at its first input](bugs/bug-2207-lagging-gpfs.md), and one that gives no answer gets a warning. The form of that answer is from memory of IBM's manual, and has met no real GPFS.
- Where times lag and the job is not refused, an edit that keeps the size is still missed in an input that is too large to hash, or that is read through a descriptor which was open already. That is what is left of B1611, with a longer tick.
