# B1552: A huge sparse file in a `$TMPDIR` that travels holds snapshots up (fixed)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it shows.** With an empty file of 1 TiB there, no snapshot commits in 20 s. `--shared "$TMPDIR"` keeps the directory out of the snapshots.

**Cause.** By reading, `ChunkWriter::file` reads and hashes a travelling file's holes like any other bytes.

**Fix.** A piece lists the chunks of a file that have no data, and leaves them out (`agent/holes.rs`). They are the present holes, less what the job has punched out or cut off since the cut, which has records.
The restore writes zeros only where the old file has data. A digest leaves out every chunk of zeros, so it is the same for a copy without holes.

**Not chosen.** Repeating one stored chunk of zeros needs no new list, but the restore would still read a tebibyte.

**Left as it is.** Holes of less than 16 MiB in all are read, and so are those in a `--local` directory on a file server, whose clients may not know of each other's data.

**Tests.** `a_huge_sparse_file_is_saved_and_made_again_without_its_holes` and `b1552_sparse_temporary_file_holds_snapshots_up.py`.
