# Reaching a job from a login node

## The problem
A login node sees shared storage and nothing of `--dir`. `status` on the archive said "unfinished" of a running job, and
`snapshot` told the user to start it.

## Options
| | For | Against |
|---|---|---|
| Requests as files in the archive | Passes any firewall | Seconds for each round, a second control path, and nothing without an archive |
| The job's key itself, found again on the login node | No new key | Under Slurm it is derived for each step and lies on the nodes; `--key` may be a pipe. A copy in the archive would give a backup's reader a key that the user may use for other jobs |
| A second port for commands | Simple | One more port in every firewall and `--ports` range |
| **A derived key, on the same port** | The archive's note already names the nodes, and is replaced whole | The listener reads the name in the TLS hello before it chooses an authority |

None of the others was built. The note holds the derived key, so no second file can disagree with it.

## Details that mattered
- A dead machine does not refuse. The next node is dialled after 300 ms, and the first answer counts.
- A request must not reach the next run on the same machines. Beside `--dir` the lock tells runs apart; from afar it is the
  job, the key, the allocation and the number of resumptions.
- "No answer" is not "not running". If the note is being renewed, `status` says `unreachable`.

## Why `files` and `confirm` do not follow `--job`

Running the manual's examples under Slurm showed that both commands fail with `--job` on several nodes, since they read a node's
own directory. The job's entry could lead to that directory, but every step has a new one. A `confirm` that had found a finished
segment's directory would vouch for whatever it saw, although the next segment might have written it. So the commands only say which
directory to give, and the guide has a recipe for the batch script.

## The exact rules

[The guide](../docs/guides/monitoring.md) has the common cases. These are the details and the rare cases that it leaves out.

For `--job`, each run in a Slurm job leaves a small file in `~/.config/cutline/jobs`; at most 1,000 are kept. If the Slurm job has several unfinished runs,
the command lists them, and does nothing. A run with no archive can be asked only while it runs, and through its first three nodes.
Inside an allocation, `--job` is the default where there is no `.cutline`.

Goodput here does not know what cutline costs between snapshots; `cutline bench` measures that. After a run that was killed, the work since its last commit counts as queued.

`top` and the report show the size, time, pause and cost of snapshots over the job's whole life, in at most 128 periods, and the last 100 snapshots and outages one by one. Where the nodes do not fit
on the screen, one character of `top` stands for several, and shows the worst of them. Dates are in the time zone of the command, which `TZ` sets.
