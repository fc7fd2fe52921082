# B138: A script's second answer to a repeated request is taken for the answer to the next (open)

**How it shows.** A model writes `request`, waits for a script to put `answer` in place, reads that and removes it. After a loss the redone work gets
the old answer back at once, and writes the request again as well. The script answers it again, and the model takes that for the answer to its
next request. The run stops with 65 if the lost work had read that one too. Otherwise it ends with 0 and a wrong result. It did so before the
fix of [B21](bug-021-redone-work-reads-other-inputs.md) too.

**The cause.** A rollback cannot undo what a script has done, and gives back each file that the job has removed.

**Why it is not fixed.** By file calls, a script that answers cannot be told from one that delivers each file once, and for that one the file has to
come back. Stopping at a later delivery with the same bytes was considered and not built. It would stop a model that is given one command twice,
and would miss an empty marker and an answer with a date in it. It takes hiding the repeated request from the script.

**What was tried.** Under [hidden names](bug-001-archiver-takes-half-a-file.md#hidden-names-tried-and-not-kept) the reproducer held. But a model that waits for the script to
remove its request, which works today, then waited for ever. They were not kept.

**What holds.** Answers that have the request's number in their name, or a model that waits for the script to remove the request.
