# B80: A full archive leaves a finished job unfinished, or blocks restores (open)

**How it shows.** If the archive is full at the job's end, it goes on saying that the job is unfinished. After `--from`, restores wait for it.

**The cause.** Both need a new note in the archive, and a note takes room.

**Not fixed. What is left to try:** Record these facts in a name, which a full disk still takes.
