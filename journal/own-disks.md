# Scripts on a machine's own disk

## The problem
The [judge](seals.md) and the replay ran on own disks too, but gave way whenever the agent brought a file from a snapshot. That ended the guard on every file, and let every old output pass for the job's.
A spare had no guard at all. Removals of committed output, replaced open files and writes to mapped bytes were looked for only on shared disks (B4, B990, B1030, B1180, B1668, B2545).

## The rule
The agent seals what it brings (`Watch::guard_brought`), and all checks then run as on a shared disk. `$TMPDIR` stays apart, since job scripts stage it again.

| The disk | What is guarded |
|---|---|
| It holds the snapshot. | What the lost work had used, as before. A file that is brought back gets a new seal, and excuses nothing. |
| The block has come from another machine. | Every file that has come with it, as after a power cut. The notes of the lost work have stayed behind. |

On a spare each file counts as a log, so another program's line stops the run only if the job reads or looks at the file, or had it open at the snapshot.
`cutline confirm` and `cutline files --settled` leave their note on this machine's own disks too, and each agent copies it there from the shared journal.

## Options
| Option | Outcome |
|---|---|
| Mark the logs of lost work for each path that is brought | It was not built. A finished file is missing only if somebody has taken it, so no mark is needed. |
| Guard a spare's files for some snapshots only | Nobody knows when the job has caught up, so it lasts until a script asks. |
| Keep the notes of own disks on the shared one | There may be none, and each look would cost a request to a file server. |

## Cost
After a move, and until a script has asked, each snapshot examines the seal of every file that has come, and takes three more syncs for each rank. That also follows a planned move. None of it was timed.

## What leaves no evidence
A spare's disk has seen none of the lost work. What that work had found under each name, and what a script had removed from its disk, was recorded only on the machine that has died.
So a new name on the spare cannot be told from a delivery that comes in time, which must not stop the run. The same holds for a file that the job has made only after the move.

If blocks share an own disk to which they have come together, one may fill a file that a rank of another has mapped already. A block is noted as running before its first file, and as held after its last.
So a write to mapped bytes is excused only if a block was between those notes when it came, to within a round of 20 ms. In that time an agent's write and a script's raise the same event, which names no writer, and the first must not stop the run.

## Two needless stops
`at_random::on_machines_own_disks` failed in 3 of 6 runs at a load of 90. The guess was `guard_brought`, and both causes lay in the lists of outputs.

- A file made with `O_TMPFILE` is noted as `#123 (deleted)`. That name was gone, and had no record of a removal, so it counted as taken just after the cut. Such names are now left out.
- A block that returns to a disk was noted as held before its old list there was cut back. By reading, another node's patrol then missed files that the job had removed elsewhere. The list now comes first.
