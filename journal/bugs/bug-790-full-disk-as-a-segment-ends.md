# B790: A segment that ends on a full own disk leaves no note of where its files are

**How it showed.** The unchanged check of the promises, seeds 80011 and 80015. A machine's own disk filled as the job ended. The exit code was 0, and
`.cutline.last-run.` with a random ending stayed in the working directory. In 80015 a warning said "cannot clear up"; in 80011 nothing was said.

**The cause.** At its end a run notes on each machine which blocks have left files there ([B38](bug-038-chain-without-its-files.md)). If the extended attribute found no room, the note went into a file, whose draft
was not removed when that failed too. The journal was removed whether or not the note had been written. It is the journal that says which blocks have ended on this disk, so a
later try could only write a note that named none. That is probably what happened in 80011.

The next segment of a chain then waited, or stopped with 69, for the very machine that it had, if another machine had a note. If none had, and neither `--dir` nor an archive
knew of the last run, a block could start on another machine, without its restart files, and **end with 0**.

**The fix.** The blocks are read once, before the journal is removed. A note that cannot be written is tried again after that, when there is room, and a failed draft is removed. One directory's error does not
keep the others from their notes. If two nodes share a directory, the later adds what the earlier had missed. A machine that has files of the job and still cannot note it, for want of room or
for an I/O error, ends with 65 and says how to go on.

**Tests.** In `tests/tests/lifecycle/rerun.rs`, `a_segment_that_ends_on_full_disks_still_tells_the_next_where_its_files_are` and `or_does_not_end_with_0_if_even_the_journal_makes_no_room_for_that`.
In `crates/node/files/src/agent/earlier_runs.rs`, `of_two_nodes_that_share_a_directory_the_one_that_saw_more_blocks_counts`.

**Cost.** Such a machine ends with 65 also where no later run needs its files.

**Found by** the check of the promises.
