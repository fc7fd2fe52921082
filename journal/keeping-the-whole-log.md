# Keeping the whole log

**The problem.** B32, B33, B34, B450 and B452 all come from guessing what the reader of standard output does with it. Under Slurm it was worse: the warning about a dead reader pointed to `--dir`, and exit code 0 then removed that.

| Option | Verdict |
|---|---|
| Follow more kinds of pipeline through `/proc` | A reader that appends and one that empties look the same from behind `ssh`. |
| Return 65 after any reader's death | Built for B34, and left out, because `cutline run \| head` then fails. |
| Append to the archive all along | Thousands of open files on the file server, which every rollback would have to cut back. The commits hold the logs until the end anyway. |
| **Copy the logs once, before a block reports its end** | Chosen. Standard output is then only a view, and the guesses about it can no longer lose data. |

**Not through the aide.** On one machine the nodes have none, and the logs would have to cross its socket. The copy runs on a thread that the watchdog ignores, and is given up after `--rank-timeout` without progress.
The logs then stay in `--dir`, under a marker that the clearing up of a Slurm step respects.

**A node that was given up** may wake in the middle of its copy, with the logs of lost work. A plain rename would put them over the surviving ones. So each incarnation stages its files in a directory of its own, removes what earlier ones have
staged, and renames nothing once a later one has begun.

## The exact rules

[The guide](../docs/guides/output.md) has the common cases. These are the details and the rare cases that it leaves out.

Before the job counts as finished, the logs are copied to `logs/JOB/` in the `--archive`, and synced. cutline never removes them there. With no archive, or after a warning that it has failed,
they are synced in `--dir`, and a job under Slurm or `--hostfile` leaves them in its directory on each node. They stay until another job uses that `--dir`.
If that fails too, and a reader has refused lines or an earlier command or coordinator has printed some, the job stops with 65 and keeps its last commit. Make room, and run it again.

On a cluster, output goes up the tree of agents. Each merges what waits below it into one batch, so the printer has a few dozen callers in a group of any size.
It keeps its copies of the ranks' streams open, up to an eighth of `ulimit -Hn`.

**Committed output**

With `--output committed`, a line is printed only once a committed snapshot holds it. The log is then exactly the surviving
run's, even if the program prints timings or seeds, and it lags by up to one `--interval`. The rest is printed when all ranks have
exited, or when the program has failed. A job that stops and can be resumed keeps its uncommitted lines back, except that it prints those on
standard error when it stops with an error of cutline's.

The job is not finished until those last lines are printed. If a machine dies in that moment, there is one more restore, and the
rules of live output apply to it.

**When the file has been emptied**

The command above is also the one that resumes the job, and the shell then empties `run.log`. So a command that resumes a job looks at its
standard output. If that is a regular file which is empty, or too small to hold what the job has printed and the heading that stood before it, it first prints the surviving run's
earlier lines again, from the snapshot. Each rank's lines keep their order, but the ranks' lines are not mixed as they were. The same goes for
standard error. A pipeline is followed to its files, so `| tee run.log` and `| gzip > run.log.gz` get the earlier lines too, unless they have stayed open since the job last printed, as in `./loop.sh | tee run.log`. With `>>`, `| tee -a` or a terminal,
printing goes on where it had stopped. An `srun` on the printing machine counts as a part of the pipeline. Printing also just goes on behind one elsewhere, `ssh` or any other program that opens the log itself, so append there.

On a cluster the first coordinator of the resumed job does this, and only for a file that was opened with `>`. A machine that appends to a file of its
own cannot expect to find the other machines' lines in it. A command that finds its job finished runs nothing and prints nothing, unless it is on
one machine and has emptied the very file that the job printed to. It then prints the ranks' logs into that.

**When the printing process changes**

The command prints on one machine and with `--hostfile`; on a cluster the coordinator does. It keeps a copy of what it has printed
in `printed/`, under `--archive` if there is one and under `--dir` otherwise. A later command, or a new coordinator that can see the same
copy, goes on comparing. A coordinator that cannot see it prints the redone lines again. Either way it first says:

    cutline: lines that were printed elsewhere or earlier may repeat

A coordinator that was frozen or cut off stops printing before another can be elected. If it was frozen in the middle of a
write, it adds a notice of its own when it returns.

When the program has ended, also by failing or by `MPI_Abort`, the command waits for its reader to take the last lines, however long that takes.
After `SIGTERM` it waits three seconds. If it gives up, or the printing machine dies just then, the last lines are only in the ranks' logs. A warning
says so, and an exit code of 0 becomes 65.

**When standard output cannot be written**

A line counts as printed to a regular file only once the file has synced it, so a power cut may repeat the last lines but drops none.
The files of a `tee` that reads the output directly are synced too, and so is that of an `srun` on the same machine. Through any other pipe, syncing is up to the reader.

If standard output is a file and a write to it fails for good, or a sync fails, the job goes on, and the lines are appended to `unprinted.out` in
`--dir` on the machine that prints. The command there then returns 65 in place of 0. So does one that resumes the job, unless it prints all lines again. A full disk is waited for instead, and a
closed pipe or terminal costs only a warning, which names the kept logs.

Under Slurm, the printer calls `srun` after each loss, which that may answer with a line about "Zero Bytes". If it has gone, all lines are printed again to the
batch job's own output files, or failing that to `unprinted.out`. A pipe that a program of the task reads is left alone.
