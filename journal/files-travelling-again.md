# Files on machines' own disks, designed again

This replaces the designs in [files-own-disks](files-own-disks.md) and [files-strangers](files-strangers.md). Nothing here was timed.

## The problem
Any path on any local disk followed its rank. But a journal could not lie beside every path, so it could be lost while its files
stayed, and nobody could tell which directories two machines shared. Ten files of code guessed: from mount tables, from birth times,
from a second journal of paths, and from the time at which a journal was begun. The guesses left silent cases, and one of them
stopped a run that had a good commit.

## What was chosen
**Named directories, each with its journal inside.** Then a journal shares the fate of its files, and nodes that share the directory
meet in it. A write anywhere else is refused. That removed the second journal and all reading of mount tables.

**A disk that a block has left is put back as it was before the job.** The old page rejected this for two reasons. One was that a
mistake about who shares a directory would delete the real file, and that has gone with the guessing. The other still holds: a
changed or deleted input keeps a copy until the job ends. We pay that, because the alternatives are worse.

| What to do with an input that the last block changed | Verdict |
|---|---|
| Refuse it when the next block uses it, as before | Ranks need a list of such paths, and must follow the journal. It stops runs that could go on. |
| Leave the machine out | A job with one spare then waits for ever after its second loss, since the only free machine is the one that came back. |
| Remove the input | The program sees a missing file, which may be no error to it. |
| Keep the original | Chosen. The same code places a snapshot's files and a disk's originals. |

**Packed blocks are checked before each commit.** Their ranks list the paths that they use, and the agent compares the lists. The old
page rejected this too, since a rank may print something wrong before it is stopped. That is so, but the run then ends with 65 and
nothing of it is committed. A mount namespace for each block would prevent the meeting altogether, but many sites forbid those.
Listings are no longer filtered, so a packed program that lists its working directory is now refused where it used to go on.

**`$TMPDIR` is a link in `/tmp`.** The first plan was a directory in the machine's `$TMPDIR`, with its path in the snapshot. Under Slurm
that path holds the job's number, and the next allocation cannot create it. A plain directory in `/tmp` always works, but would move
large scratch files off the disk that the site provides. The link does both, at the price of translating open files' paths at a restore.

**Temporary files are judged late.** `mkstemp` looks like any other creation. Holding the cut back until the name is gone would need
state in every child. So the rank refuses only what cannot become a useful file without a name, and the agent looks at the rest.

## What could not go
One heuristic is left, in `first_use.rs`. A directory without a journal is either new or has had its journal deleted. An extended
attribute says that the job was there, but it also survives `rm -rf *`, after which the machine is fine. So the attribute lists what the
directory first held, and the machine is used if it holds only new copies of that. If in doubt, the machine is left out.

## The machine that was wrongly refused
`files_at_random on_machines_own_disks` once failed with "the undo journal was deleted, wholly or in part" for a machine that came
back. The failure was not reproduced, so its cause is not proved. The message named epoch 0, so it came from the check that a log is no
shorter than its synced mark. By reading, there is one way to that without any deletion: a rank syncs the log outside the lock, another
takes back the record of a failed call, the first writes the mark for the longer log, and is killed before it corrects it.

The class is removed instead. Whatever goes wrong in the rollback of a machine's own directory, that machine is left out, and the job
goes on elsewhere. Only a directory that several nodes share, or a disk that keeps failing with `EIO` and has no spare, ends the run.
