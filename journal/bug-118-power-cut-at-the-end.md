# B118: A power cut at the job's end leaves the journal, and no list of settled files (open)

**How it shows.** The check of the promises cut the power after the ledger had the job's end and before the command returned (seeds 27009 and 27053). The next command returned 0, but `.cutline-JOB` stayed in the working directory, and `files --settled` printed nothing. 493d1ef does the same.

**The cause,** by reading. A command that finds its job finished starts no nodes, and only nodes write that list and remove the journals.

**Not fixed. What is left to try:** Have such a command do both. It has no test of its own yet.
