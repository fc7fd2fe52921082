# The old name of a moved run

## The problem
[Moved runs](moved-runs.md) translated the program's old paths: in the ranks by resolving them, and in deferred commands and `plan` as text.
Independent testing found 32 bugs there. The loader, the kernel's `#!`, `/proc`, scripts and later jobs all follow paths that cutline never sees, so a copy
wrote into its original, and a moved run loaded another user's library.

## Options for the paths
| | Outcome |
|---|---|
| Translate more | Rejected. Nothing stops a later program from following a path that the job has written down. |
| Mount the copy over the original | Rejected in a trial, since it fails open. Pointer files and `pwd -P` named the original, and the mount followed the original when that was renamed. It serves `plan`, whose files are thrown away. |
| Landlock | Rejected in a trial. `chmod` and `touch` still changed the original, and a script that got an error went on. |
| A link to `/proc/self/fd/900` | Python's `subprocess` closed the descriptor. |
| **A real link at the old name, or a refusal** | Chosen. The kernel then leads every program there. |

The price is that `cp -a spinup member` alone no longer resumes. The message and the changelog give the cure, `mv spinup spinup.0`.

## Does the link stay?
| | `rm -r spinup/`, or `mkdir -p spinup` for a new experiment | Another user takes the name | A later job follows a pointer file |
|---|---|---|---|
| It stays | Empties the moved run, or writes into it | No | Right |
| It is removed at the end | Harmless | Yes | Fails, or writes into whatever has the name |
| **It stays, and leads nowhere between commands** | Harmless, and `mkdir` fails | No | Right under cutline, and an error outside it |

Only the third loses no data. `spinup` leads to `.spinup.cutline/here`, and `here` exists while a command runs. Each command leaves a mark beside it, and the last one to go removes it.
Locks were rejected for that, since Lustre's may hold on one client only. After a kill the link leads to the run until the job next stops.
While a command runs, the old name is a way to the run, and nothing short of a namespace changes that. If the name is taken away then, a rank stops the job with 65 before it changes anything under that name. If it only reads there, the next snapshot or the end notices.
At first a rollback cleaned the other directory afterwards. But the next resume repeated that rollback, and so put a directory in the place of the link (B3642).

Since the name goes dead, the job's own symbolic links that hold it are given the new path, at the move or when they are made. Either text leads to the same file then.

The note for later jobs first lay in the run's directory, where ten tests found it as a file that `mpirun` does not leave. It now lies beside the directory.

The names belong to the directory, and not to the job that was moved. At first only the command read the note, so the nodes checked nothing for a later job (B3546). Now one list serves the checks and the links,
whether those are absolute or relative (B3548).

## Ensembles, and sites without user namespaces
Making `here` is one atomic step, so copies take turns without any further command. With `spinup.switch`, each makes `here` on a tmpfs in its own mount namespace.
That is only on request: in a user namespace a set-gid program lost its group, root and strangers both appeared as 65534, and `cp -p` gave other groups.
The namespace is made after the move, since a file server's lock has a thread, with which the kernel refuses it; the test on NFS found that.
If a child finds namespaces forbidden, the copies take turns. `plan` then stops, unless `--disposable` says that the user has made a copy. Its trials lie beside that copy, so that `../input` needs no translation.

All copies have the same process ids. A directory of its own behind the path of `$TMPDIR` was rejected, since it hides what a script has staged there.
So on one machine the first copy claims `$TMPDIR` by a link to its journal, which lapses by itself, and another copy needs another directory.
The ranks cannot be led out of a shared `$TMPDIR`, so there each name is claimed by itself (B3373). Doing so in every directory was rejected, since members may well append to one summary.

## One identity
A directory is the one that ran if it and its journal have the listed inode identities. Any other is a copy, even at the old path, and is named after its own journal's identity.
The trial let a renamed run keep its journal. That was given up: the journal knows files by path, and would have had two names for each, and it would need the link between commands.
So a rename is handled as a copy is, and the copy's checks were made those of a resume in place. The price is that a renamed run cannot go back to older snapshots, as before.

This is decided in `take_in`, before the start decision, and is not a row of that table. A later refusal, as for a changed input, leaves a job that is suspended in its new place.

## Checking a copy
The listing rehearses the rollback, and records an obstacle if another program had a part in the work after the cut. Files that this work has read or changed must arrive as they were.
Outputs are hashed on several threads for two seconds, with no limit on the bytes. Hashing all would hold up every suspension for the sake of the few that are copied.
The rest, and any unread input without a hash, is compared with the original, which is found by its identity beside the old name. That reads both once. Without an original it takes `--resume`.
