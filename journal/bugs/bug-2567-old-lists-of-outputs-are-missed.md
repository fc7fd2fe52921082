# B2567: Clearing up after a job of 6651ccef misses its lists of outputs (open)

This was found by reading, and has not been run. A block's lists of outputs [have moved](../listings-in-the-journal.md) from the journal's `disk/` into a directory of their own.
If a job of 6651ccef was killed just after its end, today's build clears up after it and misses the lists in their old place. `files --settled` then lists nothing.
The job has finished, so all its output is final. No fix has been built.
