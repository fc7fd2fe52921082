# B89: One old machine blocked a resume from the archive; a late replacement waited for ever

**How it showed.** A new allocation in which one machine still had an old `--dir` did not resume from the archive. A replacement that was started just as the job ended never returned.

**The cause.** Each waited for the machines of a ledger that no longer existed, and looked at the archive only once, at its start.

**The fix.** A machine without a coordinator keeps looking at the archive (`absence/archive_watch.rs`). If the job that was unfinished there has ended, it returns that code. It gives its ledger up, and becomes the same command anew, when all of this holds:

- A quorum of the group has been there for 9 s, and the ledger still lacks members.
- Every machine that it hears could have resumed from the archive with an empty `--dir`, knows of no newer commit than the archive does, and has not taken part in the job since its command was started.
- Nobody has renewed the archive's note or claim since then, for at least 10 s.

The new ledger's run must win the archive's claim like any other, so two groups never run the job. A ledger that turns out to be behind the archive's note is given up too: one of two members can revive it from a disk that had been left behind.

**What it costs.** Such a resume takes about 50 s, most of it spent in making sure that the last run is dead. A commit that only the absent machines know of, because it came in the instant before they died, is lost, as it is when all machines are new.

**The tests.** `a_killed_job_resumes_from_the_archive_on_new_machines_and_one_old_one` and `a_replacement_that_has_not_joined_when_the_job_ends_reads_of_the_end_in_the_archive` in `absence.rs`, and those in `tender/giving_up.rs`.

**Found by** the review of commits and the check of the promises, at 493d1ef.
