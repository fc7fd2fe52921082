# Commits in the archive alone

## The problem

Most climate centres have nodes without disks. With `--allow-memory-store`, a node with 272 MiB of state peaked at 1,691 MiB, since its
store, in memory, held its own pieces and a peer's, each for two snapshots.

## The commit

The ledger may now vanish with the nodes, so the archive's note has to name a commit before anybody hears of it.

| Option | Verdict |
|---|---|
| Write the note first, and the ledger after it | Rejected. A node's loss in between aborts the snapshot and rolls the files back, while the note still offers it. |
| Have the coordinator say and decide nothing until the note is written | Rejected. With a full or hung archive it would notice no loss, and could not end the job. |
| Commit in the ledger, and let that count only once it is noted | Chosen. |

Until the note is there (`Record::is_commit_unnoted`), the commit is not announced, grants no request and is not restored, and no
other snapshot is opened. If the ledger is lost meanwhile, the job resumes from the commit before, of which it has kept everything.
That state follows from fields that the record had already, so its format has not changed, and a job can change its `--store` between runs.

## A host that was given up

Such a host may wake in the middle of a sweep of its store, and would take its heir's unfinished packs for garbage.

| Option | Verdict |
|---|---|
| One store for each block, under a lock | Rejected. Lustre is often mounted with locks that stay within one machine. |
| One store, and a lease | Rejected. A call that hangs in the kernel outlasts any lease. |
| A new, empty store for each incarnation | Safe, but the first snapshot after each restore is written whole. |
| The same, with hard links to the kept pieces | Chosen. Where links fail, it behaves as the row above. |

A host removes only the stores of earlier incarnations, and only when it has seen every kept piece in its own. A rule that removed whichever store
seemed to hold nothing was rejected: a listing can be stale, and two hosts could each rely on the other's copy. The price is that, without
hard links, an earlier store stays whole until the last of its snapshots is dropped.

The stores' names have the form that archives have always had, so every reader of an archive finds them.

## The check of the archive

Each machine judges the archive as it sees it: in memory, on a local file system, or mounted from an address that the machine can bind.
That needs no list of the job's machines, which a cluster that is joined by hand does not have. It does not see a machine that holds
some of the disks of a parallel file system whose named server is another. `--trust-archive` exists because a mount through a local tunnel looks the same as one that is served here.

## Measured

Four ranks of 256 MiB on two local nodes made 1,099 MiB of state. `--dir` was on tmpfs and the archive on ext4, with a debug build on a machine
under a load of 120. Memory is that of the job's control group, page cache included, over three snapshots. Each row is one run.

| Store | Limit | Before | Peak | After | `--dir` | Longest pause |
|---|---|---|---|---|---|---|
| `nodes`, in memory | none | 1,106 MiB | 10,497 MiB | 3,842 MiB | 2,766 MiB | 31 ms |
| `archive` | none | 1,155 MiB | 7,507 MiB | 1,160 MiB | 47 MiB | 22 ms |
| `archive`, a later run | none | 1,154 MiB | 2,209 MiB | 1,160 MiB | 47 MiB | 25 ms |
| `archive` | 1,408 MiB | 1,154 MiB | 1,329 MiB | 1,159 MiB | 47 MiB | 928 ms |

Under the limit, a snapshot took 16% of the state, and the ranks waited for most of it. The page cache did not grow, since packs are written past it.

The guess that the store was all that stood in the way of 25% was wrong. Where memory is ample, each rank gets a reserve of huge pages ready,
as large as its state, whatever the store. Sampling the later run showed that reserve, and 25 MiB for each agent's buffers.
The two highest peaks are probably the warming of cold memory for that reserve, which may touch 4 GiB for each rank. That was not confirmed.

A program that rewrites all its array wrote 1,101, 1,102 and 1,030 MiB. One that rewrites a tenth wrote 1,101, 107 and 106 MiB. Three snapshots of two nodes made 14 to 16 files.

Lustre, GPFS and NFS were not run in this mode.
