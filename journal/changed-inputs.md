# Noticing that a resumed job's inputs have changed

Interrupt a run, halve `dt`, and run the command again: it finished with the old `dt` and returned 0. The namelist had been
read and closed long before the snapshot, so no descriptor told of it.

## Where the record lies

| Option | Verdict |
|---|---|
| Scan the working directory at the start | No. It misses inputs elsewhere, and takes a plot or a note for an input. |
| A file in `--dir` and in the archive, checked before anything starts | No. It needs copies and an archive of its own, and it would look at the files before the rollback, when the job's later writes are still in them. |
| A part of each piece, checked when the piece is loaded | Yes. It is copied and archived with the piece, and after the rollback nothing that the job did after the cut is left. |

A rank only tells its agent of each file that it opens. The agent hashes small files on a thread of its own.

## Whose change is it?
The first idea was to leave out every file that is opened for writing. Fortran opens a namelist for reading and writing unless
told otherwise, so that would have left out the very case. Such an open now excuses only a change that a snapshot has seen
while the job ran.

The second idea was to let each block decide alone. But all ranks read a restart pointer and rank 0 rewrites it, and to the other
blocks that looks like a user's edit. Calling every change during the run the job's own would miss a namelist that is edited
before a suspension. So each block reports its changes and the files that it wrote, and the coordinator subtracts the one from the
other. Files are matched by inode number and birth time, which also covers a file that is written under one name and renamed.

## The environment
Only the variables that the program asks for matter, but a shell or Python copies them all. A list of those that count would miss
a model's own. So all count but for a list of what logins and batch systems set. A wrong alarm stops the job loudly and has a
cure; a missed change does neither.
