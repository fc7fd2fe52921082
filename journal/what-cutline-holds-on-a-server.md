# What cutline holds on a file server

**The problem.** With a real client for each node, a job on NFS gave wrong results with no failure at all (B3340, B3341, B3346, B3348). Each time, something that cutline held had changed
the result of one of the program's calls. Generated programs had missed that, because their nodes share one cache. The causes below come from reading Linux's client, and the reproducers confirm the fixes. No cost was timed, since the only NFS at hand is emulated.

## A pin hides a replacement (B3340)

| Option | Why not, or why |
|---|---|
| After an open, ask whether the file's only links are pins | It lists the journal, and covers neither `stat` nor `exec`. Closing the wrong file would drop the program's locks. |
| After any call, look the path up again and compare | Another rank on the machine may mend the cache in between, and the wrong answer then stands. |
| Have the client look at the directory | It misses a second change within one tick of the server's clock, which a plain run would notice. |
| **Before the call, look up each file on the path whose time of change is later than the journal** | Chosen. Making a pin or losing a name moves that time, so inputs and software cost no lookup. |

The lookup is forced by a `link` of the root directory to that name, which always fails. The status is asked for as the call itself would ask: from the server for an open, and otherwise
from the cache. So an open costs one more request, and a `stat` of an unchanged file none.

## A placeholder keeps a directory (B3341, B3344, B3348)

| Option | Why not, or why |
|---|---|
| Have each of cutline's processes let go | The heir cannot let go of its executable, and a dead node lets go of nothing. |
| Move the placeholder away afterwards | The client that needs it refuses, with `EBUSY`. |
| Move a directory that has only placeholders into the journal | Other clients would go on using it under its old name, and lose files there. |
| **Move the file into the journal, and delete it there** | Chosen. It costs a rename for each deletion. |

At first every deletion on NFS and FUSE went that way. A file that was open, and had another name too, then passed for one that a restore had made in the journal, and came back as a copy. An old test on MooseFS showed that.
So the way is taken only for a last name on NFS, or if an heir or the agent holds the file, which `/proc` tells.

A rename over a file must not leave the name free for a moment. But the client does just that itself if the old file is held, so the rename is split when cutline is the holder (B3461).

## The server forgets an open file (B1743)

Pinning every deleted file would cure that, as on FUSE. But a job that rewrites a large restart file would then keep every version until the next commit. So a new file is pinned only if a process has
opened it for reading and writing, and a pin is handed on only while the file is open.

## A dead client's lock (B3345)

Giving the file a new inode when the job is refused its lock would part the ranks that have it open, so only a rollback can do it. It asks the server which locks are left, which saves a note at each release.
It cannot tell whose they are. So it copies only the job's own output, and only for a read lock, which guards nothing but that inode's bytes.
