# B2748: A rank's memory grows in the soak (fixed)

**Found by** `make soak` on 40a6da01. Load stretched the run to 90 minutes, so the program used more names than usual. It was stopped at 84 restores and about 2,935 of 3,024 commits, and its checker never ran.
The checker's rule `flat` was applied to the gauges by hand. A rank's memory went from 12,420 to 17,508 KiB, and at rest from 13.4 to 21.3 MB.
A whole run on b41065e5 held every other promise, and failed here alone: "rank memory KiB throughout grew from 12656 to 16412".

**Cause.** There were two.

- A rank counts its uses of each path in a table of fixed size, and each cut copies the counters that have been used. The copy went through a growing vector into a tree. It was made while the last one
  still lived, and cloned again before the commit. So it was no leak, but it took several times the room that it needed, and grew until 16,384 counters were in use.
- After a gap, one rank reads and rewrites the list of all names since then at each commit. That is [B2031](bug-2031-journal-grows-with-each-name.md), and has no bound where that bug is left.

**Fix.** The copy is one vector of the exact size, in the order of the places. It takes the room of the last one, and a clone shares it. Nothing is forgotten, so no answer changes.
It has 88 bytes for each counter, which is 1.4 MB for a job like this one, and 4.3 MB if all 49,152 are in use.

Two ranks made, renamed and removed files as the soak's program does, with an interval of 50 ms and no fault. This is rank 0's `RssAnon` in KiB, from one run each.

| Names | 200 | 4,000 | 8,000 | 12,000 | 16,000 | 20,000 |
|---|---|---|---|---|---|---|
| Before | 3,404 | 5,692 | 6,912 | 8,056 | 8,324 | 8,580 |
| After | 3,240 | 4,224 | 4,652 | 4,812 | 4,816 | 4,780 |

**A wrong guess.** [B601](bug-601-rank-memory-in-the-soak.md) ruled out state for each name, but with only 2,200 names.

**Test.** `the_counts_of_a_job_with_ever_new_names_are_whole_and_take_their_room_once` in `read_counts.rs`.
