# B471: After a power cut, a restart file that another rank had replaced passed for a delivery

**How it showed.** Rank 1 read the last segment's restart file, and rank 0 renamed a new one over it, or removed it and wrote it again. After a power cut every resume
stopped with 65, saying that another file had been delivered. So it did if one rank read the file by one path and replaced it by another, through a link or `..`.
The bug came with the second mend of [B121](bug-121-own-file-taken-for-a-delivery.md).

**The cause.** The note that the job is about to fill a name was written only by a rank that had itself read an input there, under the same spelling.

**The fix.** It now goes by the name. Any process writes the note before it renames over an existing file, or makes one where the journal says that the job has taken one away.

**The test.** `a_restart_file_that_one_rank_has_read_and_another_has_replaced_is_not_taken_for_a_delivery`, in `crates/node/files/tests/power_cuts`.

**The cost.** One more sync for each name that a process replaces between two snapshots. Each creation of a file looks up two records.

**Left open.** The stop remains if a rank has consumed an earlier input of that name, and another has made and removed a file there itself before the delivery that it replaces. The
journal then only says that the name was empty. The case in `tests/known-issues` shows it. A note for every name that is made a second time would cost a sync for each scratch file.

**Since.** The records of a name, which came with [B832](bug-832-waiting-delivery-taken-for-an-output.md), ended that stop. Its case is now a regression test, in `tests/known-issues/fixed`.

**Found by:** not recorded.
