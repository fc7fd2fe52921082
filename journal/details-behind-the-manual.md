# Details behind the manual

The manual gives each mechanism's idea, and the limits that a user can meet. The thresholds and special cases on this page matter only to somebody who changes
the code. They were true of b41065e5.

## Channels

Each peer has 512 KiB of credit. Above 128 ranks, the senders to one rank share 64 MiB (`credit.rs`). A receiver that waits while a sender is out of credit
doubles that credit, more slowly the more it already holds. One that is still working off older messages is only slow, and does not count as waiting. Short messages within a node take a shortcut (`shortcut.rs`), and a waiting thread spins, yields and then sleeps (`idle.rs`).

A rank that is late for its cut sets up to 32 MiB of messages aside (`held.rs`). Its peers hold it back when their record of it reaches 64 MiB. If that lasts 50 ms, the snapshot is aborted. A snapshot is also
aborted if a record piles up in memory: 128 MiB ahead of the checkpointer, or 256 MiB ahead of the disk.

## Process images

A process of 128 MB or more is moved to huge pages. A large array that is filled without holes gets them from the start, if all that the rank has allocated fits into its share of the memory.
From 32 MB on, a process gets a ring of its own size. The clone has a thread on each core that the program uses.

Doses are rarer behind a slow disk. The agent works without rests if a core is idle for every two ranks, or if the job is about to lose machines. With one idle core for every 16 ranks, only the clones take doses.

With less free memory than the margin, the program runs for only 0.5 ms in every 4, and all of that time counts as pause. It is stopped altogether below five eighths of the margin, or of what was free at the cut if that is less.

At a cut, the leader of a process tree signals its way down the tree, and looks for a process's children only once it has stopped. The processes lend the leader their descriptors, and it hands them out again at a restore.
A process that wants to exit or `exec` first waits for its image to be written. When the process that started MPI exits, it leaves a copy of itself to lead until the job ends.
A command of `--beside` has no channel to the ranks (`preload/src/beside.rs`).

## The ledger

A swap answers *applied*, *conflict*, or after 8 s *unknown*. etcd gets an entry of over 128 KiB in parts, which are written before the swap. Before 3.4.21 and 3.5.5, an etcd with one member can answer a write
before syncing it, so cutline acknowledges an entry only after a second write. No test cuts the power of such a member.

A member is also replaced if its etcd has not served for 10 s, and the new one joins as a learner. A machine that is shut down or drained, or whose disk has been slow for 30 s, hands its
vote over first. A replacement machine is found at any lost machine's address. If the ledger is down, members start from their disks, newest first.
With two members, every write is on both disks. The one that goes on alone first creates a link in the job's undo journal, which only one of the two can do.

A machine that was away acts on this evidence:

| What has happened | What the machine does |
|---|---|
| The job has ended. | It returns the job's exit code. It learns that from the ledger, an authenticated datagram, its own disk, the archive, a peer, or a note in a shared `~/.local/state/cutline`. |
| The next run of a [loop](../docs/guides/running-again.md) has begun. | It learns from the others that its own run has ended. They never join its old ledger. |
| The job was restarted with `--fresh`. | Once the new job's ranks have run, it empties its `--dir` and joins as a spare. |
| The ledger's machines are gone, and there is an archive. | It helps to found a ledger on the archive. That takes a quorum that has waited 9 s, an archive that has been idle for 10 s, and no machine that knows of a newer commit. |
| The ledger has lost writes that this machine saw. | It reports that in the ledger, and all machines stop with 65. |

## The protocol

The record also has the coordinator's term of office, the last snapshot that was opened, each piece's digest, and forwarded signals. It goes down the tree as its difference from the last, and each node merges the output that it passes up.

Above 64 nodes, the coordinator waits 12.9 s while more than eight nodes are late (`coordinator/patience.rs`). For two minutes after one node has come back from over 2.15 s of silence, it waits 6.45 s.
At that size it and the ledger's voters each need several percent of a core, which is why they get ranks last. The coordinator is also the last to get a copy.

For the audit, both ends of each channel compute a 128-bit hash of sender, receiver and byte count, and the two sums over all channels must be equal. After a restore, the first marker on each link repeats the sender's count,
and the receiver checks it.

A lease also ends 4.3 s after the last heartbeat that every host has echoed, so it has run out by the time a silent death is noticed.

Nodes that reach the ledger but too few peers can seize the job and so cost a rollback. They wait much longer before each further attempt. When a slow machine or a broken route has held a commit up for 90 s, ranks are moved or the commit lies in
fewer failure domains. When the coordinator changes, a commit or the job's end may be announced twice, another event may be lost, and the old coordinator's last event may follow the new one's first.

A machine that is shut down alone, or drained, first gives its ranks to a spare. It exits once the others hold enough copies of the newest commit and the ledger can do without it, or after 75 s with a warning.

## Storage

History files and printed output grow without bound, so each snapshot rereads only 128 MiB and 4 MiB of those, in rotation. The changed pages of a chunk are stored as a *layer* on the old chunk, up to 14 deep (`patch.rs`).

The keys of chunks need random salts, which travel under keys from the TLS session. A command of `after-commit` reaches a node over a socket that has no name, or inside a snapshot.

## The undo journal

A record's name identifies a file, name or byte range. Its target is spelt as a path that exists, so that `find -xtype l` passes it over.

If the flag of a cut appears during a file call, a read is repeated after the cut, and a write at an offset is repeated after a restore. A snapshot is aborted if a rank is waiting for room to finish an append,
holds a file whose remaining names cannot be found, or has made a file on its own disk unreadable.

A large file that is emptied is copied first if it is on a network file system or another than the journal's, has other names or extended attributes, or is open, locked or mapped twice. It is also copied by `truncate`, while
the rank has a child, and once the job has opened a regular file with `O_PATH`.

Threads that can store to a mapped file always have a timer for their lease. Without one, as when `ulimit -i` is used up, nothing is changed. An NFS client keeps sending the request of a dead process, so an agent does not kill a rank that holds a ticket until the server has
answered.

| Who is in a call | The mark | What the rollback does |
|---|---|---|
| A process on the same machine | A lock on the gate | It lets the call return, and kills the process if it is the job's. |
| Another machine, in a rename, removal, change of a directory's attributes, or rollback | A *ticket*, which is a link in the gate | It [waits](../docs/guides/troubleshooting.md#when-a-restore-waits-for-a-lost-machine) for that machine. |
| Another machine, in a creation | A ticket | It warns, and gives the name. |
| Another machine, in a write | A note that the file is open | It gives the file a new inode. On Lustre and GPFS it relies on the eviction of the lost client instead. |

In a directory that colleagues can write to, a rollback answers them in this way:

| What they do | What happens |
|---|---|
| Replace a file or directory with a link during a rollback | The rollback does not follow it, and is tried again. |
| Put a link or a file where a restored rank has an output open | The rank writes nothing. Another rollback brings the file back, or the job stops. |
| Give another of your files the name of an open output | It is set aside with a warning, and the job's file is put back. |
| Rename the journal | A rollback that has begun continues. Otherwise the job stops. |
| Give a directory of yours the journal's name | Your files in it are kept as `.cutline-JOB.NODE`, with a warning. |
| Replace your directory with theirs | A restore stops with 65. |
| Leave a set-ID program that the job removes or overwrites | It comes back without those bits, unless it can have its old owner and group. |

## Seals and receipts

A seal is the extended attribute `user.seal` of an empty file, or one of many attributes of a file that new files share. While a file is open on a server,
its writer sends each receipt ahead of its write, within 1% of its time. In a burst it says instead from which offset on it no longer
does. Below that offset a rollback can tell a script's bytes from the job's, even if the writer's machine is lost. With several writers the lowest offset counts.

Each process appends authenticated receipts to `receipts.EPOCH.INCARNATION/BLOCK/WRITER`, and they are synced with each snapshot. A commit keeps those of the interval
that it ends. A file that is still being made again then gets a *baseline*, checksums of all its bytes, in place of the older ones.

The checksum is linear: a write changes that of its block by new minus old. A record therefore stays provable after a header in the
same block is rewritten, and the order of different ranks' writes does not matter. Where two of the job's processes may have written the same bytes at once, either write is accepted.

## Other systems and MPIs

With EL8's C library, the wheel also ran with etcd and the coupled example, in a root with no other C library. So did the tests of threads, signals, children and system calls that compile there.
Debian 11's had nineteen tests of files, threads and system calls, and a job in the mode for kernels before 5.11. The filter that imitates Linux 4.18 also fails the later commands of `prctl`, `madvise`, `mremap`, `memfd_create`, `waitid` and `membarrier`.

In a swap, Open MPI's C library and `mpif.h` bindings are replaced together, since they share private structures. Its Fortran modules, and all of MPICH's bindings, stay the site's.

## The exact conditions of some known issues

[The manual](../docs/known-issues.md) states these more broadly, so that a user can follow them. Each bug's page has the reasons.

- **B139.** On a spare, a new process can see another inode number for an input beyond the first 4,096, or for a directory that does not move with the ranks. Device numbers can differ on btrfs, or with other mount points. Compare files by name.
- **B1169.** A restore can change a file's `ctime` on a full disk, for more than 512 files or where no blocks can be reserved. Order files by name or `mtime`.
- **B1450.** A system or MPI call takes up to 2 KB more of a coroutine's stack, or 5 KB if the program's own assembly code has switched to a stack in a local variable. That can overwrite the memory below it. Leave 5 KB spare.
- **B3.** An edit of a log that the job is writing again can be missed once appends have raced: on a file server in all later lines, and elsewhere only rarely, in a line of `pwrite`.
- **B4.** A script can act twice if it removes committed output just after a cut, and the job had just emptied and filled that name again.
- **B18.** A restore can take another program's lines out of a shared log. That happens on a file server, and after a power cut if the log [has no lasting seal](../docs/design/receipts.md#seals). A warning names a copy.
- **B21.** Redone work can use a changed file in `/etc` or `/usr/lib` after a power cut, if a machine has rebooted and then changed it, or if a child opened it again while the undo journal's disk was full. It can give a task of a task farm another's input, if ranks share inputs or the tasks' messages agree in their first KiB.
- **B138.** A script's second answer to a repeated request can pass for the next answer if another script uses `confirm`, or if it comes two snapshots late while the model goes on making files.
- **B834.** A line that another program appends just as a restore shortens the log is lost. Give it its own log.
- **B982.** Redone work can miss that a mapped or large open input was edited and put back with its old time. That happens on a file server, or if the file was also renamed, linked, given another mode or open at a later snapshot, and always for a program or a library.
- **B990.** A script's change in a directory that the job has made or moved can pass for the job's own. That happens on a spare's own disk, at a cut to a path that the job has just changed, and often if another rank moves the directory earlier than before.
- **B1030.** On a file server, a restore can undo a script's edit of a mapped file, if it comes from another machine, and sometimes if the model also writes that file. It can undo one of an open file too, mainly beside overlapping or scattered writes. Anywhere, it can miss an edit that puts the time back.
- **B1180.** A script's change to older output can pass for the job's own in `$TMPDIR` after a new command, or at a path to which a restore has brought a file back.
- **B1183.** After a power cut, a creation, rename or removal that failed in the lost work can succeed too early.
- **B1610.** Redone work can see another inode number of an input that was replaced after the rollback, on a file server or beyond the first 128 small inputs.
- **B1611.** Where file times are whole seconds, as on Lustre, redone work can read the wrong version of a large input. That needs an edit in every second, while the file grows or a snapshot is cut, or a clock that lags by over five minutes, or two editors whose clocks differ.
- **B1612.** Redone work can see another time of a directory that both a script and the job change. That needs two such processes of the job, a file server or a power cut.
- **B1613.** If a power cut damages cutline's last record of reads, redone work can miss an input that has since been removed, or use an older file that was renamed into its place.
- **B1668.** On a file server, once redone work has been saved, cutline misses another machine's edit of mapped bytes, and an append to a log whose writers have raced.
- **B1669.** A resume after a power cut can undo a script's change. That happens if the change puts the time back or concerns only the owner's mode bits (other than `chmod a-w`), if the job was writing the file as the power went, or if the file [has no lasting seal](../docs/design/receipts.md#seals).
- **B2207.** On a GPFS whose file times lag (`-E no`), an edit that keeps the size can be missed in a large or open input. A command that works in or names such a place is refused, and others are warned. Use `-E yes`.
- **B1104, B1990.** `--from` and `--step-back` can discard the newer commits and then stop at a spare's wrong copy of a file that the job only looks at or lists. The older commit is intact. Put a true copy there.
