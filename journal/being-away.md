# A machine that was away

Three cases left a command waiting for ever. Each was first written as a test on real processes (`tests/tests/absence.rs`),
and seven of those ran into the tests' limit of 180 s.

## The end
The hard part is that the others are gone, and that this looks exactly like their power cut.

| Way to learn of it | Reaches | Verdict |
|---|---|---|
| A time-out | Everybody | No. After a power cut it would report an end that never was. |
| A note in the working folder | Everybody, nearly always | No. The folder must end as a plain run's, and a destroyed machine never comes to remove it. |
| A note beside the key | Where the key is shared | No. Keys often lie in the working folder, and under Slurm each machine derives its own. |
| An extended attribute | Some file systems | No. It leaves no file, but NFS before 4.2 has none. |
| A note in the home folder | Where that is shared | Yes. |
| A process that stays behind | Everybody | No. It holds the port against the next job, and a batch system kills it. |
| The others stay a while | Those back by then | Yes, but see below. |
| A datagram | The frozen, for any length of time | Yes. A TLS handshake needs both ends awake; a datagram waits in the kernel. |

Staying is paid for by every job that has lost a machine, since a destroyed one looks like one that is cut off. So a
messenger first knocks by TCP. Any answer, a refusal too, shows that the kernel is there and has the datagram. Only silence
is waited for, and only until the machine has been gone 20 s. A loss earlier in the run costs the one second of the knock.

A blank machine that finds the note may be late for this job, or early for the next with the same key, after the user has
deleted every `--dir`. It therefore waits 20 s, and any machine that the note lists as present, and that starts blank,
removes the note. What remains: a new machine that starts 20 s before all of the old ones reports the old job's end.

## A fresh start
The tender refuses to leave an open council, rightly, and cannot judge: the old ledger may have more writes, a higher
generation, and even a quorum again. Only the two records tell. "The other ledger lives" is not enough, because two wiped
machines of three can found one by accident, and the third disk is then all that is left. "Its ranks have run" is enough:
the old job's files are gone by then. The times of founding are compared as well, so that the rule cannot hold both ways.

The node then executes its own command again rather than reset a dozen parts in place. It leaves the new council on its
disk first, or two absentees could keep winning each other back.

## An old ledger
Whoever had seen more stopped with 65, one by one. A machine that had not (down since the backup, or new) believed the
ledger, elected itself and waited for the others. Telling it directly fails when it starts later. The ledger is the one
thing that it is sure to read, so the witness writes there, under keys of its own: changing the record would have meant
building on a state that is known to be wrong.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### A machine that was away

A machine that finds nobody cannot tell a job that has ended from a power cut of all the others, after which its disk is
needed. So it acts only on evidence. Meanwhile it starts nothing and touches no file.

**The job has ended.** Every machine returns the job's exit code, and one that missed the end learns it by the first of
these that works. The same goes for a suspension or a stop, if the machine's command was running at the time.

| It was | It learns from |
|---|---|
| Slow | The members, who keep etcd up for 4 s more. With `--etcd`, the site's etcd, at any time, if it has seen the job unfinished. |
| Frozen, for however long | A sealed datagram, sent to the UDP port of the same number as its listener. That waits in its kernel. |
| Cut off | The same datagram. The first three nodes stay to repeat it, until the machine has been given up for 20 s. |
| Restarted, or cut off for longer | Its own disk, the archive, a machine that has gone on to the next run, or a note under `~/.local/state/cutline` if the home folder is shared. |
| Never there, or wiped | With `--once`, the archive. Otherwise that note, once no group has turned up for 20 s, and not with `--fresh`. An exit code of 0 counts only with `--once`, or if the job ended after this command had started. |

Where none of them reaches it, it says what it is waiting for and that the job may have ended, and `--wait` bounds that.

**The job is being run again.** The others never join the old ledger, and tell the machine that its job
has ended. With `--etcd`, a machine that saw the end replaces the finished job there. Any other waits 9 s for that. Then it
returns the old job's code if it took part in it, and otherwise founds a job that starts once a majority of the machines is there.

**The job was started again**, with `--fresh`. The machine reads the other ledger. If that holds the same command,
which names its job as discarded or was founded later in the same shared directory, and its ranks have run, the machine empties its `--dir` and joins as a spare. Until then it keeps all
that it has: a job that was founded by accident, on wiped disks, is refused before its ranks run.

**The ledger's machines are gone, and there is an archive.** Commands that have been started since give the ledger up, and found
another on the archive. That takes a quorum of the group that has waited 9 s for the missing members, an archive that nobody has written to for 10 s,
and no machine that knows of a newer commit. A machine never joins a ledger again that it has given up, unless the archive shows it alive. It then gives it up once more after 10 s without such a sign, if it has not been taken into a run.

**The ledger has lost writes.** A node that has seen more says so in that same etcd before it exits with 65. Machines
that never saw more read this and stop too, also if they had already resumed. It goes away with the old disk.
