# B101: A rollback removes what others wrote into an open file, or near a power cut (open)

**How it shows.** What another program writes into a file while the job has it open is gone after a rollback, with no notice.

**The cause.** The notes cannot tell those bytes from the job's own.

**Not fixed. What is left to try:** Keep what is taken out. [An earlier attempt](set-aside-data-path.md) kept everything, and the journal then grew with each restore.
