# B472: Redone work saw a file that another rank had removed

**How it showed.** In the lost work rank 0 had looked for a task's file and read it. In the redone work rank 1 came first and removed it. After some commits rank 0
still found the file, by `stat` and by `open`, and the job ended with 0. Nor did it find a directory that rank 1 had made. No plain run sees either.

**The cause.** The replay of [B21](bug-021-redone-work-reads-other-inputs.md) is for other people's changes, and knows the job's own from the journal's records and from the
lists of outputs. A commit drops the records, and the lists have only regular files that exist.

**The fix.** Before a commit, each rank goes through what it has yet to redo. A path that has come or gone, and that the job has made or removed before that cut,
gets a mark beside the log of the lost work. It then counts as the job's own for as long as that log is kept.

**The test.** `a_name_that_another_rank_has_removed_or_made_first_this_time_is_seen_as_it_is_also_after_commits`, in `redone_inputs`.

**The cost.** A `stat` at each snapshot for each path that is still due.

**Found by:** not recorded.
