# B89: One old machine blocks a resume from the archive; a late replacement waits for ever (open)

**How it shows.** A new allocation in which one machine still has an old `--dir` does not resume from the archive. A replacement that is started just as the job ends never returns.

**The cause.** Each waits for machines of a ledger that no longer exists.

**Not fixed.** No fix has been tried yet.
