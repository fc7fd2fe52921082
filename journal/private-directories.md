# Directories that another user got to first

**The problem.** Under Slurm the state directory is `$TMPDIR/cutline-JOB-RESTART-STEP-HOST`, and `squeue` tells everybody the job's
number. A second user made that directory beforehand, with a file of standard input and with `config.json` as a link. Rank 0 read the
planted input, a file with mode 0600 was overwritten through the link, and the job ended with 0. Five crates each created
directories in their own way, and only the ssh launcher looked at the owner.

## One function

| Option | Why not, or why |
|---|---|
| `lstat` the directory, as the ssh launcher did | It sees only the last name. A link further up is followed. |
| `openat2` with `RESOLVE_NO_SYMLINKS` | It refuses `/scratch -> /lustre/scratch`, which most centres have, and needs Linux 5.6. |
| Require every ancestor to be safe, as `sshd` does | It refuses a group's project directory, where jobs are usually run. |
| **Walk the path with `O_PATH`, and check each link's owner and the last directory** | Chosen. It costs two calls for each name, and directories are opened a few times for each snapshot. |

Four cases made it less strict than the first draft. Under umask 002, `mkdir archive` gives a directory that the group can write to;
refusing that would meet many users on their first day, so the permission is taken away if nobody has used it. NFS stores root's
files under another number, so an owner that is not ours is compared with that of a file that we create. A disk that root has
mounted inside our own 0700 directory is accepted, since nobody else can reach it by that path. And seven tests of full disks failed, because they give a
new tmpfs as `--dir`, and that is root's with mode 1777. People do the same, so it is accepted for as long as it holds nothing of
another user's.

Checking once is not enough where others can write to the parent, because they can swap the directory later. Passing descriptors
through every crate would close that completely, but the agent also relies on paths to notice a store that was wiped. So each file
that is opened for writing has its directory checked again, and what is read is authenticated.

Refusing a directory that somebody has taken would let anybody stop anybody's Slurm job. Any fixed list of other names can be taken
too. So the fallback has a random part. Nothing needs to find it again, since the next allocation resumes from the archive.

## Where the secret is kept

Chunk names were a MAC under the job's number, which is public, and undo records had plain checksums. Both need a key that
is the same on every node and in every allocation. The first idea, deriving it from the job's key whenever it is needed, fails:
under Slurm each step has another key, and local nodes lose theirs with `--dir`.

| Option | Why not, or why |
|---|---|
| A file in the home directory | Machines of a cluster need not share one, and an archive would not survive a move to another centre. |
| A file in the archive and in each `--dir` | Machines that start together race to create it, and a spare needs it sent. |
| **A field of the ledger's record** | Chosen. The record is agreed once, reaches every node over TLS, and is already written to the archive. |

The price is that the secret lies beside what it protects, so it helps against somebody who can replace a directory and not against
somebody who can read one. A site's etcd can be read by others, so the field is encrypted there with the job's key; the
ledger's prefix already ties such a job to that key.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Directories

Suppose that another user expects your job, and makes its `--dir` or `--archive` first, with a link in it to one of your files:

    cutline: cannot write in /tmp/run42; choose another --dir: /tmp/run42 belongs to another user (uid 1042)

One function, in `crates/node/private`, opens every state, journal and archive directory.

| What it finds | What it does |
|---|---|
| No directory | It creates one with mode 0700, whatever the umask is. Files get mode 0600. |
| A symbolic link of yours or root's on the way, such as `/scratch` | It follows the link. |
| A symbolic link of anybody else's on the way | It refuses. If you trust the link, name its target instead. |
| Another user's directory | It refuses, unless that is root's. The parent may be anybody's, such as a group's project directory. |
| Your directory, writable by others, as `mkdir` makes it under umask 002 | It takes that permission away. It refuses instead if others have files in there, or a file has a second hard link. Below a directory that only you can enter, the mode is left alone. |
| A directory for everybody (mode 1777) | It refuses, unless that is the top of a file system, such as a new tmpfs, on which no other user has put anything. Name a directory inside it. |

Commands that only look, such as `status`, refuse the same owners and links, and change nothing. They accept a `--dir` that others could write to, as long as nobody has. Root has to run them as the
job's user.

Some names can be foreseen, and anybody can take them first: the state directory under Slurm, each host's folder with
`--hostfile`, and `cutline-JOB` in `$TMPDIR`. The job then uses a name with a random part. The link `/tmp/cutline-JOB-tmpBLOCK`
is in the ranks' memory and cannot change, so a machine on which it is taken is left out. A program that has resolved that link, and remembers
the result, is led to where its files are now.

Whoever can write to the parent can rename your directory while the job runs, and put another in its place. That can stop the job.
If it is `--dir`, the nodes say that the ledger does not answer, and wait until it is back, or for as long as `--wait` allows.
But a file in a state directory, an archive or a journal is opened for writing through a descriptor of its directory, which is
checked each time, and never through another user's link. A rank checks its journal once in each epoch, and holds it open until the next. Where spent files are cleared out, only names that cutline gives
are removed. And without the secret nobody can supply a chunk or an undo record that is accepted.

Snapshots are not encrypted at rest. Every byte of one is checked before it is used: the ledger holds a digest of the list of its
chunks' names, and each name is a 128-bit MAC of the chunk (AEGIS-128X2) under a key from the secret. So a copy that was
changed, by accident or on purpose, counts as damaged.
