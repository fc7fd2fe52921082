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

## The exact rules

[The guide](../docs/guides/running-again.md) has the common cases. These are the details and the rare cases that it leaves out.

Each command returns a job's code once. If the power fails after the job has ended and before the command has returned, the
next command returns that code and runs nothing, and says so. The script around it had not got to its next line either.

A job is resumed only in the directory where it ran, because its snapshots name their files by whole paths. In a copy of that
directory, or after it has been renamed, the command stops with 2 and touches nothing. A command with another `--wdir` is another
command. On machines' own disks, each machine compares its directory with the one that its `--dir` was last used from. One with an empty `--dir`
must have a path that ends as those of the job's first machines did: after `/disk0/member1` and `/disk1/member1`, in `member1`. If they all had one path, it must
have that, apart from `$TMPDIR` and names that hold the batch job's number. If no machine has a piece of the job, one of them must also have the whole
path of a machine that has run it, apart from `$TMPDIR`, the machine's name and the batch job's number. So `member2/node0` and `member2/node1` do not resume the job of `member1/node0` and
`member1/node1`. `--start-anywhere` accepts any path.

The undo journal lies beside the job's files, as a hidden `.cutline-JOB` in the working directory, until the job is over. If that directory is read-only or
under `--local`, the journal goes into the first `--shared` directory that can be written, or else into `$HOME`. A job on one machine that has none of these stops with 2.

So a `--dir` or an archive that has been put back from a backup cannot pass for current. If the journal still reaches back to its snapshot, the files are rolled
back and the job resumes. Otherwise the command stops with 65 and changes nothing.

The journal is signed with the job's directory, programs, arguments and place in a job array. If `--dir` is not there, as after a requeue on another node or after `rm -r .cutline`,
the same command finds that signature and stops with 65, since it would append to the unfinished files. `--fresh` starts anew. On one machine the signature also has
the values of `--env` and the file on standard input. So the members of an ensemble that share a directory are told apart by `cutline run --env MEMBER=2`, and not by
`MEMBER=2 cutline run`.

On a cluster, the archive's old snapshots go only once the new job has begun, so a machine that joins a running job with
`--fresh` does no harm. If the archive's job was not suspended, the command first watches for ten seconds whether it is still
running on other machines, and stops with 65 if so. A Slurm job that has been requeued stops with 2 instead of discarding its
own commits, so leave `--fresh` out of scripts that are requeued. `job.sbatch --fresh` is safe: it removes the chain of the same submission, and
keeps its own work when it is requeued.

Each segment runs exactly once, however often the job is requeued or submitted. A `BEFORE` or `AFTER` is run a second time only if it fails, or if an
allocation ends in the middle of it. It counts as done once the node's file systems have been synced. If one of them may be stuck, name a directory
on each that they write to in `HOOKS_WRITE_IN`. If the time limit falls into it, the job is
requeued, up to three times.

The script keeps its notes and the segments' archives in `cutline-archive-JOBID`, named after the first job. It uses only a directory that is yours and that
nobody else can write in. A new job looks at the chains of the same programs that are there:

| The chain that is there | The same arguments and variables | Other options, variables, `BEFORE` or `AFTER` |
|---|---|---|
| Was cancelled, or has failed | Goes on with it. A segment that failed before its first commit runs again, without its `BEFORE`. One that failed later needs `--retry`. | Stops with 2. `CHAIN_DIR=cutline-archive-JOBID sbatch ...` goes on with it, and a new name there starts another. |
| Has failed, and had saved nothing | Starts anew. | Starts anew. |
| Is still in the queue | Stops with 2. | Runs beside it, as a member of an ensemble. |
| Has finished | Stops with 2 until you remove the directory. A single segment is run again. | Starts anew. |

Other programs, other arguments to them and other tasks of a job array make other chains, which begin with their first segment. A batch script
of your own that calls `job.sbatch` several times should set `CHAIN_DIR`, since a chain looks finished between two calls.

**On a cluster**

Every machine may run such a loop, and they need not move on at the same moment. A new job begins when enough machines
have started the next command, just as the first did. One machine cannot begin it alone, except with `--nodes 1` and `--etcd`.

| A machine that | Does this |
|---|---|
| Was frozen or cut off at the end | Returns the job's code, so that its loop goes on in step with the others. |
| Was so slow that the others have run its segment without it | Returns 69, once they have begun the next without it. Its next command joins them. |
| Was down at the end, and is started together with the others | Discards the old job, and joins the new one. |
| Has seen the job suspended, and the archive says that others have finished it | Takes the command for a new run, and waits for enough machines. With `--etcd` and as many spares as nodes, it stops with 2 instead. |
| Was down at the end, and is started alone | Returns the job's code if it can find it out, and otherwise waits. With `--etcd` and no `--once` it returns 69 in place of 0, since the command may be meant for the next segment. Its next command runs that. |

cutline does not see the loop itself. It takes a command for the next of a script if it is started in the same process group as the
last one, or within two minutes of its end. Any other that has missed a whole segment joins the one that is running. Its loop is
then one behind, and its last command finds nobody; `--wait` bounds that. The inputs must be ready before any machine starts
the next command. With `--hostfile` or `srun` there is only one loop, and none of this matters.

When the working directory lies on each machine's own disk, the next segment needs the restart files that are
there. A model that finds none, or those of an earlier year, would not complain. So a block that has left files starts only on the
machine where it ended, also when it starts again after a loss before the first commit. Until that machine is there, the job
waits. With `--wait` it stops with 69. Machines that share the directory can stand in for each other.
After a commit a block moves as usual, with the files that this segment has changed. Those of earlier segments stay where they are.
A later segment that asks for one of them stops with 65, until it has been copied over or `--start-anywhere` is given. A hidden `.cutline.left-behind.*` lists them.

If the machine is gone for good, add `--start-anywhere` to the command on every machine. The blocks whose machines are there
still go to those. `--fresh` does not have this effect, since a segment that is started anew needs its restart files too.

cutline knows where the files are from a note, which each run leaves on every machine. It is the extended attribute
`user.cutline.last-run` of the working directory and of each `--local` directory. Where the file system has no such attributes, it
is the file `.cutline.last-run`. In a directory for everybody, such as `/tmp`, each user has a `.cutline.last-run.user-UID`, with a random ending if somebody has taken that name.
So a directory that is removed and made anew on every machine starts a new chain. If no machine of the
last run takes part at all, only `--dir` or the archive can tell. Without those, as in a new Slurm allocation on wholly different
nodes, the segment finds what it would find under `mpirun`, so keep such a chain's files on shared storage.
A machine that has files of the job and cannot write its note, because the disk stays full or fails, ends with 65 and says so. The files are whole.

The snapshots are removed from the machines and from the archive, and so are the ledger's etcd and the copy of standard
input. The removal is synced before the command returns. `--dir` keeps the job's record and the logs, which `--once`,
`cutline status` and `cutline report` need, until the next job uses it. The archive keeps the record too. `last-hosts.json` says where
each group of ranks ended, so that the next segment begins on the disks that have its restart files.

Under Slurm and ssh, the directories that cutline has made in `$TMPDIR` are removed whole, but for what has been set aside or could not be printed. So are those of a Slurm step that
was suspended and archived. A step that was killed cannot clear up, so each later step on that node removes the directories
whose job has gone on without them. A machine that is down at the end keeps its snapshots until it runs a command again.
