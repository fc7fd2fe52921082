# B1552: A huge sparse file in a `$TMPDIR` that travels holds snapshots up (open)

**Found by** independent testing of the fix of [B1168](bug-1168-temporary-files-stay-behind.md).

**How it shows.** With an empty file of 1 TiB there, no snapshot commits in 20 s. `--shared "$TMPDIR"` keeps the directory out of the snapshots.

**Cause.** By reading, `ChunkWriter::file` reads and hashes a travelling file's holes like any other bytes.

**Left open.** No fix has been tried. Skipping holes in the snapshot alone would not do, since a restore (`fill`) and the digests read every byte too. The case is `b1552_sparse_temporary_file_holds_snapshots_up.py`.
