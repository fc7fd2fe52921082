# The job's own log (B3258, B3190, B3257, B3197)

## The problem
A script of `--beside` often follows the model's standard output, in `run.log` or `slurm-N.out`. That file is not rolled back: the printer only leaves out the lines that it has printed before.
So a restored script met the lost work's lines before the redone work had earned them. And since the file kept changing under no process of the job, it passed for an outsider's delivery.

## The options
Only the last was built. The others were thought through, and each has a case that it gets wrong.

| Option | Why not |
|---|---|
| Refuse a job that reads the file | Such scripts are common, and right under `mpirun`. |
| Show only committed lines | A model that waits for its script would stand still for an interval, or for ever under `--interval off`. |
| Let a reader wait until the redone work has caught up | The same model would never catch up. |
| Hide the file's end, and move that as lines are redone | Most models print timings, so the redone lines differ, and are printed after the lost ones. A follower would meet each twice. |
| Cut the real file back | `srun`, `tee` and the shell each hold an offset in it, and it has lines that are not the job's. |
| Let the printer keep a clean copy in the archive | Every job would pay a second write and sync for each batch, and a full archive would spoil the copy. |
| **A view, kept by the reader's agent** | Chosen. |

## The design
A process that opens the file for reading gets a view: the file's heading, and then the ranks' lines from their own logs, which are part of the snapshots and so hold only surviving work. The agent fetches them from all nodes
whenever the process opens the view, looks at it or meets its end, and the process waits for that. So a last pass lacks no line. Lines of several ranks are ordered by the time at which their agents got them.

The view is saved in the reader's piece, with how much it has of each stream. It must have no line that a rank printed after its cut. No rank cuts before all blocks are prepared, so it is enough that the view stands still from
its block's preparation to its block's cut. The nodes that serve lines need to know nothing of snapshots.

A job that never reads its output pays one `statx` for each open for reading. A rank's mere look at the file, as by `ls -l`, begins no view, since 500 blocks would otherwise each fetch all lines.

## Opened for writing too
Fortran opens for reading and writing unless it is told otherwise (B3524). Such an open gets the view for reading only, by a second name that says which file was meant. A write then fails, and only that failure
makes the library look. It puts the real file at the descriptor and repeats the call, so other writes cost nothing. The view's end stands for the real file's end.
A flag on the descriptor was the first idea for the mark, but it cannot name one of several files.

## A wrong guess
The file was first known by its path. A command that is started with its output open and then enters a container sees that file under another path. It is now known by its inode and the last part of its name.

## What is left
- The view lacks cutline's own messages, and whatever other programs add to the file once the job has begun.
- A descriptor that has taken an exclusive lock is the real file's, even if it then only reads. Copies of a view's descriptor that all write follow each other only by their first writes.
- A rank that only looks at the file, on a node without a view, sees the real size and time.
- With a script's own `srun cutline run`, only the node of that `srun` finds the file. Behind a filter other than `tee`, none does. The file is then an input, as before.
- Nothing was timed, and the largest job that has used a view had four nodes.
