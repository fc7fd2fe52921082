# Moving and copying a suspended run

The translation of paths that is described here has since been deleted, and the checks have become stricter. See [old names](old-names.md).

## The problem
A run in a copied or renamed directory was refused. Three things tie it to its place: the ranks hold full paths in their
memory, the undo journal knows files by inode number and keeps old versions as hard links, and the record names the directory.
A copy keeps none of the three, and often no times either.

## Options
| | For | Against |
|---|---|---|
| A mount namespace that shows the new place under the old name | Covers every path | Many sites forbid user namespaces |
| Translate the journal's inode numbers | Nothing to do at the suspension | Every kind of record must be translated rightly, and a mistake is a silent wrong answer |
| Hold the ranks at the cut of a suspension, or roll back at once | The files are the snapshot's | A failed snapshot must let them go on; a rollback may outlast Slurm's warning, and hides work from scripts |
| **List the files at the suspension, by path alone** | A copy is checked against it, and then begins an empty journal | Works only after a suspension |

The ranks run on after their cut, so the list has both states: what is there now, and the few patches that lead back to the cut.
The new place is first checked against the list, with nothing changed. Then the patches are applied, which can be repeated.

A copy keeps the job's number, since the pieces' digests bind it. Its journals, temporary files and kept files get a new name,
so that nothing in it can be taken for the original's. In a rank, each path is resolved in full before it is translated, so
`..` and absolute symbolic links do not lead back.

## What is checked
Outputs are compared by hash, as far as the suspension can hash them in two seconds and 256 MiB, and beyond that by size and time.
Other files only have to be there and no shorter, since the members of an ensemble differ in inputs that are yet to be read.
Those that the job has read are checked as at any resume.

## Trials
The coupled example was suspended under Slurm on four nodes, and copied with `rsync -a` through another file system. The copy lost a node, and ended
with the same history files as under `mpirun`. The original's files were unchanged. A chain of two LAMMPS segments lost a node in the first,
was cancelled in the second and renamed, and ended with the same dumps by the same submission.

An independent tester found two needless refusals. Removing the old journal's pin touched a mapped input of a renamed run, so such inputs now go by their hash.
And on a busy machine the nodes left before the list was written, so a suspension now waits up to 15 s more for it.

## Limits
A job on several nodes must know its directory to be shared, which on a local disk takes `--shared`. The kernel and the loader open some paths themselves, such as that after `#!`, and those are not translated. A closed file has
a new inode number in a copy. A program that runs outside cutline's sight stops the job if the original is still there.

## Found by a later reading
A move that was cut short just before its last step left its list behind, and a later move would have applied that list again, unchecked. A list from an earlier incarnation is now removed.
And two copies of a job whose original had gone could both write a file outside their directories. Only a renamed directory is sure to be the only one, so any other now needs `--resume`.
