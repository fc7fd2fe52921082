# A machine that was away

Three cases left a command waiting for ever. Each was first written as a test on real processes (`tests/tests/cluster/absence.rs`),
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
