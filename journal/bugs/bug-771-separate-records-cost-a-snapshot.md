# B771: Ranks that wrote separate records of one file lost a snapshot now and then

**How it showed.** `ranks_that_write_separate_records_of_one_file_never_cost_a_snapshot` failed once under load: "another rank has closed that file after its own".

**Cause.** The fix of [B690](bug-690-copy-lacks-a-raced-write.md) gave a snapshot up whenever a write from before the cut ended after another rank had cut and closed the file. A rank that loses its core
in mid-write is enough for that.

**Fix.** The rank saves the bytes that it has just written among the new epoch's old bytes, and syncs them, before it cuts. A rollback lays saved bytes over any copy, so the write is not lost. It claims
them first, in no rank's name, so any other write to them from before the cut still gives the snapshot up. So does a write of more than 4 MiB.

**Tests.** `and_it_costs_no_snapshot` in `crates/node/files/tests/rollback.rs`. B690's test before it now gets its commit, and checks the file that is made again.

**Cost.** Such a rank cuts a few syncs later.

**Found by** the test suite under load.
