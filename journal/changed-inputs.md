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

## The exact rules

[The guide](../docs/guides/running-again.md) has the common cases. These are the details and the rare cases that it leaves out.

A restored program has the old namelist in its memory, and would never look at the new one. So a new command stops with 2
if somebody else has changed or removed a file that the job had read, the program, one of its shared libraries or Python modules,
what it had read of its standard input, or a variable of its environment. The job's own files have been rolled back to the snapshot by then. `--resume` goes on, and those changes are
not reported again, but for a changed program. A job that is running is restored after a failure without this check, since
a plain run would not have noticed the edit either. What it has to read again, it gets as it was.

Files are compared by their contents, so touching or copying one changes nothing. They are hashed in the background, and the record is
part of each snapshot. Each block hashes its share of 16 GiB, or 256 MiB if that is more, and one node hashes each further file for all. A file that has no hash yet must be the very
file, with its old size, `mtime` and `ctime`, unless the job itself has moved the last. A file that the job has only renamed, linked or given another mode is still an input.

A pipe or a file on standard input has to begin at its beginning again, and rank 0 reads on where it was. If it had read its input to
the end, the new command needs none. If what it had not read yet is different, the run stops with 65 when it reads on. `PATH` may change, unless it then leads to another version of a program that the ranks have started.

These are not checked:

- Variables that batch systems and logins set, such as `SLURM_*`, `SSH_*`, `TMPDIR`, `*SCRATCH*` and `TERM`, and any whose value
  holds the machine's name or the batch job's number. The list does not apply
  to a variable that is given with `--env`. A directory in `*SCRATCH*` or in such a value does count if it has other inputs than the old one had. So does
  any new value of `*SCRATCH*` while the old directory is still there, unless that was named after the machine or the batch job.
- Variables that `--ignore-env` names, as in the recipes for workflow drivers.
- Files that the job has written itself, and files that are meant to change: those that it has read again after they changed, and
  those that appeared while it ran and then changed before a snapshot.
- An edit that kept a file's size and `mtime`, and came before the file had been hashed, if it has been hashed since or the job has touched it too.
- A file that appeared during the run outside the working directory, in a hidden directory or below `/tmp`, `/var` or `/dev`.
- A file that was removed while the job ran, or together with its directory.
- A file on a machine's own disk that was edited while the job ran, if its ranks have moved to another machine since.
- The operating system's libraries and files, under `/usr/lib` and `/etc` for instance, and what is under `--exclude`.

A block keeps track of a million inputs. If it reads more, a warning names the first file that is left out, and every new command needs `--resume`.
`--exclude` takes a directory of read-only data out of the count.
