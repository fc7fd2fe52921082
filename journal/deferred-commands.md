# Scripts and deferred commands under the job's rules

**The problem.** Independent testing found some twenty ways in which `--beside` and `after-commit`, the safe way that we recommend, gave a wrong result with 0.
A command ran without a lease, what it did on a node's own disk was in no snapshot, and there were two ways to end with 0.

## A command and the lease

| Option | Verdict |
|---|---|
| Kill it when the lease lapses | A lease lapses on every node when any one is silent, so each loss would repeat a mail. |
| Name the running node in the ledger | It is exact, but changes the stored record. |
| Stop it while there is no lease, and kill it when its block may have run elsewhere | Chosen. The count of restores tells a node whether it has missed one. |

A block that is moved for another reason than a death repeats its command too, so `drain` waits for it.

**A frozen agent can stop nothing,** and at the thaw its command is quicker. A timer does not outlive `exec`, and the command has no library of ours.
So a small process leads the command's group. It has a timer for its own `SIGKILL`, and a pipe whose closing kills the group. Both work while all
processes are stopped. The price is that `scontrol suspend`, for longer than the failure timeout, repeats a command that is running just then.

## Own disks

| Option | Verdict |
|---|---|
| Refuse the call there | The guide's own example would be refused. |
| Run the command with the library | It may be static or set-user-ID, and holds connections. |
| Compare the directory before and after | Chosen. The journal tells which changes are the job's, and `/proc` which files others were writing. |

Carrying the changes is not enough. If the machine dies before the next snapshot, the spare has the old files, and the ledger says that the command has run.
So such a command counts only once a lasting snapshot has its work, and asks for one. That costs a snapshot for each command that changes
files there, and two walks through the directory for every command. A command is stopped while its block's files are saved, since a
snapshot could otherwise list the directory before `gzip` has made one file, and read it after `gzip` has removed the other.

**A wrong guess about B3193.** Waiting for the journal's trimming still failed in three runs of five. The archive's note made the call due late in the
same decision, so its order went out before the work had been vouched for.

## Whose change was it?

The comparison also finds what other programs do meanwhile. An input that was delivered during a command travelled from then on, and replaced a newer one on the spare (B3564).

| Option | Verdict |
|---|---|
| Trace the command, by `ptrace` or a filter | Either takes set-user-ID away from `mail`. Without root, `fanotify` does not name the process. |
| Never carry a change to an input | `rm forcing` and `echo >>sent` would be lost in silence, as in B3102. |
| Stop at any spare that has another version | Each node's own monitoring log would stop the job. |
| **Leave what the spare has been given since, and doubt it** | Chosen. As in d929322e, the job stops only if the ranks use the file. |

A spare's file is replaced if it is older than the command by its time of change, has the hash from before the command, or is the version that the block itself left there. The hash is needed since a
new allocation stages its inputs anew. The block's own version is needed since the removal of a pin moves that time. So the rule relies on the nodes' clocks differing by less than the time from a
command's start to the next delivery. A new file that was delivered during a command is still cleaned from a disk that the block has left. A block that comes there and uses it stops.

## A directory that has gone

The nearest one that is left would give `rm *` the wrong files, and making the old one again would upset a job that makes it too. So the command gets an
empty directory of another name, at the same depth.

## The end

With `--beside`, a block waits for its ranks' printing children before the last pass. Such a child may be waiting for its rank to go, and a rank that has gone
cannot be saved. So the ranks are kept for three seconds, and after that the job ends without snapshots. `MPI_Abort` with 0 kills the ranks and joins the same
way. A job with neither scripts nor calls has nothing more to do then, and ends at once.

## The signal and the shell

The library handles SIGTERM in every process, so `/proc` does not tell whether the shell has a `trap`. Its death does. The parent signals the shell, and if that dies
of it, adopts its children and signals them. The line is still read, but only to choose who gets the signal: what a loop is running is spared,
and waited for. The first rule, which looked for a final `done`, cut a `tar` short in most other lines with a loop (B3560).

Slurm's signals for the model are ignored, and not filtered by their sender, since a deferred command has no library. A script under Slurm
therefore cannot `trap` SIGUSR2 or SIGALRM in the shell.
