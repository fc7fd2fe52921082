# B124: Some short copies were not named, and some settled files were not listed again

**How it showed.** With seed 28232 of the check of the promises, a script took files that a power cut had left short, before the resume. They were made again whole, and no warning named them. With seeds 28119 and 28207, on own disks, a settled file that had been taken came back with a restore, and was not listed at the end. No data was lost.

**Cause.** The warning came from the notes, which a power cut shortens. And the folding of the lists for [B94](bug-094-growth.md) drops a file that has gone, while a restore listed what it brought back only on a new machine.

**Fix.** After a power cut, the rollback also names each file that has a record, since those are durable. A restore lists every file that it places from the snapshot.

**Tests.** `files_that_a_power_cut_may_have_left_short_are_named_although_their_notes_are_lost` and `a_settled_file_that_comes_back_from_the_snapshot_is_listed_again`, in `crates/node/files/tests/scripts`. The seeds were not run again.

**Cost.** That warning may name temporary files too.

**Found by** the check of the promises.
