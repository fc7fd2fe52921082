# B1325, B1326: Threads that shared a descriptor lost their place at a cut (fixed)

**Found by** independent testing of the clients.

**How it showed.** Both with exit code 0. With snapshots alone, threads that shared out an input by `read` got one record twice and another never (B1326).
After a loss, threads that shared out a file by `write` had overwritten a record, and left zeros in the place of another (B1325).

**Cause.** A read during which another rank has cut is taken back by a seek, and another thread may have read on by then.
A write during which one has is made again after a restore, at the offset that was asked for before it. Another thread may have taken that.

**Fix.** A read is taken back only once the other threads are at rest, and if the offset has moved by just its bytes. Otherwise it stands, and costs the snapshot if the other rank has changed that file.
A write at the descriptor's offset holds the process's recorder until it is done, as one that overwrites did already.

**Options.** Giving the snapshot up whenever a write had met another would leave a busy writer with none.

**What failed on the way.** The first fix took a read back only if no other thread had made any file call meanwhile. Threads with descriptors of their own then cost most snapshots (B1362, found by an independent attack on it; `threads_with_descriptors_of_their_own_cost_no_snapshot`).

**Cost.** One `lseek` for each `read` of a file. Two threads of a rank no longer write at the same time, unless they give offsets or append. It was not timed.

**Tests.** `each_record_is_read_once` and `each_record_is_written_once`. Both need a race to fail. The first did without the fix. The second did not in its one run, so there the evidence is the tester's script, which failed in 3 jobs of 5 before and in none of 8 after.
