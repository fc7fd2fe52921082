# Replaced inputs, stale copies, and settled output

Nothing here was timed.

## An open input
A forcing file was replaced after a snapshot. The restored rank opened it by name, and the total was 38 instead of 6.

| Where to take the file's identity | Verdict |
|---|---|
| In the rank, at the cut | A hash is too slow for the pause. And a rank that cuts later may still write to the file. |
| In the agent, through the undo journal | Exact, but every node would read the records of the whole job at every snapshot. |
| Size and time at the cut, from the client's cache; the hash in the agent, if they are still the same then | Chosen. A file that changes in between is being written by the job, or was edited at the cut, and is left to the journal. |

The first plan was a sampled hash for all files. But a spare's copy has another modification time, so the hash is the only evidence, and
a corrected record in a forcing file is just what a sample misses. So files on a machine's own disk are hashed whole up to 1 GiB, once.
Shared files are hashed only up to 16 MiB, because every node would read them. A larger one whose time has changed stops the restore.

Stopping is safe, but a plain run goes on, so an open input is also pinned by a hard link. A copy would survive an edit in place too. It was
rejected, because a rank that reads a steering file again and again would then never see another edit. The journal's own pins would not
do either, since a rollback removes them with their epoch, and a second restore from the same snapshot needs the file again.

`--resume` overrides the check only for a new command, since Fortran programs often leave their namelist open. A job script that always passes it would otherwise accept new bytes in the middle of a run.

## A spare's stale copy
A file that the ranks have never opened is in no record, and next month's forcing is such a file. So each snapshot also has the
fingerprints of what lies in the block's own directories. Refusing a spare for any difference would be wrong, since machines have their own
logs and notes there. A file that differs is only remembered, and stops the job when a rank opens it.

A wrong first version left out only the files that travel. But the agent looks after the cut, so it also saw inputs that the job had just
begun to change, and would have called the spare's good copy stale. It now asks the journal afterwards what the job has touched.

## Settled output
| Where the list of outputs lies | Verdict |
|---|---|
| In the ledger | It is too large, and grows with the run. |
| In the pieces | The command would have to fetch a part of every block's piece from another machine. |
| In the journal, one file for each block and incarnation | Chosen. It lies where the files lie, so whoever sees them can read it, and no node is asked. |

A file counts only while it has the size and time with which it was listed. That covers a file that another machine is writing again, and
it keeps an archiver from taking a file twice when it has converted it in place.
