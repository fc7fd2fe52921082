# Running a finished job again

A finished job used to answer its command with its old exit code. That suited a requeued script, and nobody else: a `set -e`
loop over three namelists returned 0 three times and ran once. On one machine the cure is to empty the directory. On a
cluster, the machines leave one job and enter the next at different moments, and some miss the end altogether.

## Which run is this command for?

| Option | Verdict |
|---|---|
| Treat every command after a success as `--fresh` | No. A blank machine takes on the ledger of any machine that still holds the old one, reads "finished" there, and returns 0 for a segment that has not run. |
| Count runs in `--dir`, and derive the key from the count | No. Runs could never mix, but a replacement with an empty disk does not know the count. |
| Count runs, and let the higher count win | No. If the user empties all directories but one, that one would declare the new job ended. |
| Remember the ids of the jobs and ledgers that have ended | Yes. An id cannot be mistaken for a later run's. |

A machine never joins a ledger that is on its list, and tells whoever still holds it how that job ended. The new job's record
lists the earlier jobs as well, for a site's etcd and for the archive, where no tenders talk.

What the machine that is told should do was not obvious. Joining the new job is right for one that was rebooted and started
with the others. It is wrong for one that was only frozen: its command is still that of segment 1, and its loop would be one
behind for ever. So a command that took part returns the code, and any other joins. When in doubt it joins, since waiting
is a lesser harm than returning 0 too early.

## A spare that misses a short segment
Loops of twelve segments on four machines stayed in step, until one spare was delayed by 3 s. With a site's etcd the others
then ran a whole segment without it, it joined the one after, and its last command waited for ever. The list of earlier jobs shows
it that it has missed one. But a machine that the user left out of one run, and starts for the next, sees just the same. So it
returns the missed job's code only if the command is the same, its last one ended within two minutes, and the next job has
started without it. If that job is still waiting after 9 s, the machine joins it.

## A power cut at the very end
The ledger may say "finished" although no command has returned. The user then sees a run that was cut short, and runs the
command again to resume it; running it anew would append a second year to the first. An empty file now says that the exit code
is still owed. The first design wrote a file when the code was returned, and had to fail a finished job if the disk was full.
Removing a file always works.

## The archive
A machine cannot empty a finished job's archive when it starts: it may be a late one that founds nothing, and `--once` needs
the note. The new job begins a thousand terms above the old note instead, so its first note replaces that by the usual rule.
Pieces lie in a directory for each job, so a slow machine that is removing the old job's cannot touch the new one's.

## A job that failed
`mpirun` would run it again. We return its code, as before, because its last commit may be worth weeks and the command is not
silent about it.

## Failed and refused jobs, and `--fresh` on a cluster

At first every failed job kept its place. That was wrong for the commonest failure, a typo in the namelist: the mended command
returned the old 1. A job that fails with no commit has nothing to keep, so it now ends exactly as one that succeeds
(`Record::is_over`), and its journal goes with it.

We meant to treat a refusal before any commit in the same way, and did not. There it is cutline that has stopped the program,
perhaps half-way through overwriting a restart file, and the same command already rolled that back and began again. What was
wrong was smaller: the old standard input was used, the first lines were taken for repeats, and a rebuilt program was refused.
The record now says that the job was refused, and those three follow from it.

`--fresh` could not empty a cluster's archive, because a replacement runs the same command and would empty a live one. Choosing
one machine to do it needs the ledger, which does not exist yet. So nothing is removed at the start. The old job is listed among
the new one's earlier jobs, whose notes sort above it, and the coordinator removes the old snapshots after its first note.

## What an independent check found

| Finding | What we did, and why |
|---|---|
| A copy of a suspended run's directory was resumed into the original. | The record names the working directory. The check of inputs could not do this: it comes after the rollback, which would already have changed the original. |
| A Fortran namelist that was edited during the run went unnoticed, and a file that the job had truncated by name was blamed on the user. | Both came from judging by how a file was opened. The lists of what the job has really written now decide. |
| After a loss, the next segment started on a disk without its restart files. | A new job prefers the last one's placement. Waiting for that machine for ever would be safer, but machines that share a directory without saying so would then never rerun after a loss. So it waits 15 s, and warns. |
