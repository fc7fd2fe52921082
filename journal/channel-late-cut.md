# A rank that is late for its cut goes on sending

**Problem.** A rank streamed over 1 GB/s while its checkpointer was stopped for 3 s. The stream stood still for 3.03 s, and
`pause_ms_max` said 7. Its receivers had cut, so their credit lay behind their markers, where the sender did not read.

| Option | |
|---|---|
| The program's thread cuts when it meets the marker | No cure for a rank that cannot cut, because of a child or a file call. Not built. |
| Abort every snapshot that holds a channel for 50 ms | A busy machine would seldom commit. Not built. |
| Credit outside the cut, said again after a restore | Needs a link to every peer at each restore, and does nothing for long messages. Not built. |
| **Read on behind the marker, and use credit and acceptances early** | Chosen. The frames keep their place and are counted in their turn. |

**Why it is safe.** What the late rank sends is recorded, so the snapshot has it. The restored receiver has never given that credit,
so the replay does not check credit, and the restored sender forgets it. It has never asked for that long message either, and may
now post its receives in another order or with other lengths. So such a message travels whole, in frames that name it (`Ahead`), and
waits in the inbox. The sender drops the acceptance when it comes. MPI allows any standard send to be buffered; `MPI_Ssend` waits for
a message, which is held like all others. `link-broker/tests/restore.rs` restores from such cuts.

**Three things cannot all be had:** a commit, bounded memory, and full pace. Three seconds at 1 GB/s are a record of 3 GB, which a restored
rank has to hold. The receiver therefore invites only 64 MiB. Then the first attempt gives way, and later ones hold the sender and
report it as pause. My first rule let each receiver give way once. With many receivers, each attempt could then be aborted by another.

**Still held:** messages to the late rank. Delivering one would put its effect into an image that is older than its sending.
