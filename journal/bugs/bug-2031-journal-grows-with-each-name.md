# B2031: The undo journal grows with each name that a job uses (open)

**Found by** `make soak`, at ca7f08d0.

**How it shows.** After 84 restores and 3,025 commits every check held but that of P17: "shared journal KiB throughout grew from 9276 to 12180".

**Cause.** A second run was sampled every 20 s. While no fault came, `lost/*/handled` grew by 40 KiB and `disk/new-names` by 20 KiB for each sample. The program keeps making restart files under new names, and deleting the old ones.
The logs of two early losses were still kept after 80 restores, each with such a list and a left-over draft of it.

A power cut during a burst of new paths leaves a [gap](../lost-notes-of-reads.md) in a rank's log. The doubt about it ended for a thread that had passed the burst, but never for the rank, since another thread or child may be far behind.
So the gap was held until the job ended, and each commit added the names and files that the job had changed to its `handled`.

`disk/new-names` is no leak: it is cut back to 1 MiB whenever it reaches 2 MiB. It is unchanged.

## A fix that was taken back

A review of the release showed that the last step of the argument below is false. A thread that starts later, and repeats a use that the main thread had made in the lost work, was checked before
the fix and was not checked after it. So a stop had become a possible wrong result, to save some bytes for each name. The fix is reverted, and the list grows after every such gap again.
`and_for_a_thread_that_starts_later_and_repeats_a_use_of_the_main_threads` in `redone_uses.rs` replaces the test that expected the forgetting. The rest of this page describes the attempt.

The rank's doubt ends at a cut if all of these hold. The next commits then remove the gap with its list, unless another rank holds it.

1. The main thread has passed the lost work, by the rule that each thread already had. The main thread is the one with which the incarnation began, so a program that the rank runs later has none.
2. The program has no other thread and no other process at that cut. The threads that the MPI has started in `MPI_Init` do not count.
3. No other thread or child has used somebody else's paths in any of the incarnations with a gap. The first that does so makes a durable mark before its call returns, which costs one sync for a rank and an incarnation.

**Why nothing that matters is forgotten.** A gap serves only to check the uses of threads that have not passed it.

- By 1, the main thread is no longer checked anyway.
- By 2, nobody else is alive who could be about to repeat a lost use. The MPI's threads run none of the program's work, and by 3 they have made no lost use of their own.
- That leaves threads, children and programs that start after the cut. They descend from the main thread, after it has passed. If the program does its work in the same order, they were not in the lost work.
- If it does its work in another order, a lost use may still be to come. By 3 the main thread has made that use, so it could make it again now, and was not checked before this fix either.

The end of the doubt is part of the image, so a restore of an earlier snapshot has the doubt again, and that snapshot's mark holds the gap. The counters are saved without their doubts. A later gap therefore finds them
as in a rank that has never had one, and asks no list for a name from before. No check is added, so no stop is.

## What is left

The list still grows, by some tens of bytes for each name, after a gap in a rank of these kinds.

- It keeps other threads, as with OpenMP, or other processes, such as a wrapper script. Or one of those had used input paths in the lost incarnation.
- Its main thread uses too few new paths to pass. A path counts as new only if its counter is, so this also holds for a rank that has already used some tens of thousands of names.

| Option | Why not |
|---|---|
| End the doubt after some commits | A thread that is far behind could then use a changed input unnoticed. |
| End it by 1 and 3 alone, which would cover OpenMP | A thread of a pool may have taken over a task that the main thread had in the lost work. That can give a wrong result, as the tests below show. |
| Forget names that committed work has both made and removed, but for the last few thousand | It bounds the list. But a rank that had seen such a file and now misses it may blame a script, and the list lacks what would tell which names those are. It also holds files, of which nothing shows that their last link has gone. |
| A smaller `new-names` | Nothing tells how long a backup takes, so no entry is provably useless. |

**Tests,** in `redone_uses.rs`. Four hold that a late look stops the run or finds the same, from `the_doubt_outlasts_commits_for_a_thread_that_may_have_taken_that_work_over` on.

`a_new_look_of_the_thread_that_is_past_the_lost_work_finds_what_is_there` holds that a new look goes on, so that a build which always stops would not pass those four.
