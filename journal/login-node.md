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

## Chains, `files` and `confirm`
`status` and `report` add up the histories of a chain's segments when they are shown. Carrying the sums in each record was
rejected, since a segment knows nothing of the one before it. Runs that follow each other in one archive are not added up.

`files --settled` and `confirm` need only the shared journal and one node, so they work from afar. The journal goes at the
job's end, so the first block's host also leaves the final list in the archive.
