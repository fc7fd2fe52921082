# Chaos on real processes, and whether it can see anything

## A record of lives that nobody remembers
A restored rank does not know that it was restored, so it cannot number its lives. Two ways round that were weighed:
reading the real process id, which needs to know how cutline disguises it, and having each diary entry name the one
before it. The second needs nothing from cutline. The diary becomes a tree, and a fork is a rollback, so the checker
can see where a rank went back to and hold that against the events.

A deterministic program sends the same bytes in every life, so a message from a lost life would look right. Each
message therefore carries the time stamp of its entry, which counts for the channel's digest and not for the result.

To see that holes raise no false alarm, one real record was worn down in 60 ways: dead machines' folders removed or cut
short, up to half of each diary removed, and each machine's events shifted by up to 40 ms. All 60 passed with `--gaps`.

## Disks that forget
A killed process loses nothing that it has written, so no kill shows a missing sync. Tracing system calls shows the order
that somebody thought of. We wanted the ones that nobody had, so each disk is ext4 on a loop device, stopped by
`EXT4_IOC_SHUTDOWN` without a flush. It is still kinder than a disk may be: any sync commits ext4's whole journal.

## Planted bugs
Each was switched on alone in a scratch build, and met one run of the scripted tests in `tests/tests/chaos.rs`.

| Bug | Caught by | How it showed |
|---|---|---|
| No sync of a piece's index | `durable` | exit 65 after the power cut: no intact copy |
| No sync of the store's folder | `durable` | the same |
| Commit on one copy | `durable`* | the same |
| No sync of the job's files before a commit | `answer`, `files`, `logs` | **exit 0 and a wrong result** |
| No sync of the undo log | `ending` | the program failed on its own files |
| Skip one undo record in five for overwritten bytes | `answer`, `files` | **exit 0 and a wrong result** |
| Do not undo a file's growth | `answer`, `files` | **exit 0 and a wrong result** |
| Flip a bit in recorded messages | `orphans`, `totals`, `answer` | **exit 0 and a wrong result** |
| Drop a recorded message | `ending`* | cutline itself stopped with 65, at the next marker |
| Double one | `ending` | the same |
| Drop one, with the count at the marker off too | `order`* | wrong lines, and no more commits |
| Double one, likewise | `orphans`, `order`* | the same |
| Do not verify chunks | `ending` | the restored ranks crashed |
| Print repeated lines | `lines`, and nothing else | |
| Leak a descriptor in each snapshot | `flat`, in a run of 240 snapshots | from 198 to 293 |
| No sync of a pack | not by chaos; the store's traced test | ext4 commits its size with the index |
| Accept an old incarnation's link | `another_secret_job_or_incarnation_gets_no_link_either_way` | |
| Change files without a lease | not by chaos; `a_thawed_rank_of_an_earlier_life_writes_nothing` | |
| No sync of the embedded ledger's folders | a traced test* | chaos runs on etcd |

\* Missed at first:
- **Nine snapshots in ten had no message in flight** (218 of 239). The first program sent its burst and then slept, and all
  had arrived by the cut. It now trickles its messages, and 35 of 39 snapshots record some.
- **The second copy follows the first too closely** for a power cut to fall between them. The test now slows the network first.
- Nothing looked at the embedded ledger's syncs.

One more, **skipping the audit, was not caught on real processes.** It needs a link that its receiver has not heard of when
it reports, and keepers learn of links at once. The simulator runs the same code, and fails 1,252 seeds of 4,000.

## What it found
- **Stale files after a power cut.** A machine notes which files a block has made, so that it can clear them out when the block
  has moved away. The note was never synced, while the undo records that it replaced were dropped. Four old files were left
  beside the right ones, in the first run with files on each machine's own disk. It is now synced whenever it changes.
- **etcd's database grew without end in a storm**, by 26 MB in 62 rounds. etcd's compactor first runs five minutes after a
  member starts, and no member lived that long. The ledger now compacts at every 64th swap.
- **Every restore left its notes in the journal**, which grew from 2.5 to 20 MB in 84 restores. Only the newest is kept now.
- **Names that were gone were remembered for ever.** Outside a `--shared` folder or a network file system, a block listed
  every path that it had ever used, and looked each up at every snapshot. The program uses up two dozen names a second. With
  some 4,000 of them in a block, a snapshot took 0.6 s instead of 0.23. A disk now clears out for itself when a block returns.
- **An agent's memory crept from 49 to 93 MB.** We had suspected those names. But `malloc_info` on a running agent showed 34 of
  36 MB to be free, and kept by glibc in 17 arenas: each snapshot starts threads with buffers of a megabyte or two, and an arena keeps the
  most that it has held. An agent now has one arena, and trims it after each commit. Pinning the threshold for `mmap` would
  have made every large buffer a fresh mapping, and was not tried.
- **Lines repeated without a notice**, when a coordinator that hosted nothing was replaced; see [printing once](printing-once.md).

The other failures were the harness's own. A disk was mounted again while a dying machine still held the dead file system, and a
build beside the soak took cutline's binary away for a moment; a mount meant to shield the next soak from that hid its program.

The checker itself was wrong once (seed 101). It forgot an open restore at an election, and so objected when the next term announced
its end, as that must. It now carries the restore over, and still wants the same snapshot, once.

## Changes to the tests, looked at again
Somebody who had not made them compared each with what it replaced.

| Change | Verdict |
|---|---|
| Slurm's ports and addresses; sieges taking turns | As strict: no assertion, fault or count changed. |
| The rollback test that once left a folder behind | Untouched. The code was cured, and a harder test added. |
| `random_faults` in place of `cluster_soak` | Far stricter in what it checks, but milder in one way: it waits until every machine is in and etcd is whole, and one round in eight has one blow only. `random_faults_that_leave_no_time_to_settle` brings the old pace back, and found the lines above. |
| The soak's gauges in two series, storm and rest | Stricter for what a restart clears, and milder for what grows across both, as the agent's memory had. It also lost sight of most of etcd's folder. Every gauge but etcd's memory must now be flat over the whole run too, and that folder has a gauge again. |
| A start among an unfinished run's files, from a warning to a refusal | Stricter, but it left the warning without a test, and did not look at the files. Both are now tested. |

## Runs
All on one shared 32-core machine, under loads of 35 to 220, with the disks' images in memory.

`random_faults` passed with seeds 1 to 13, 15 to 17, 21 to 23, 25, 27, 31, 33, 35, 37, 41 and 43, on groups of two to eight
machines; from 13 on, most had their files on their own disks. Seeds 1, 2, 3 and 5 ran the first, weaker program.

**The first soak gave the right answer, and failed `flat`.** At f57dcba, seed 0, it went through 84 restores in 100 rounds and 3,025
commits in 43 minutes. The other sixteen checks held, on 515,868 bursts of messages, 504 rollbacks of a rank and 30 lost disks.
One gauge of 28 was over the limit: the journal, in the storm. Three more passed and were still rising at the end.

| Over the last 2,000 commits | First | Last | |
|---|---|---|---|
| An agent's memory | 49 MB | 93 MB | still rising; we suspect the remembered names, but have not shown it |
| Pieces on one disk; the journal | 131; 21 MB | 165; 24 MB | the same, and the pieces also hold the growing output |
| etcd's memory | 50 MB | 100 MB | level from about 1,300 commits on |
| A rank's memory; etcd's database | 18; 18 MB | 20; 18 MB | |
| Descriptors of an agent, a rank, etcd | 77, 27, 31 | 76, 27, 31 | |

With the old notes removed, a second soak was stopped for lack of time after some 70 restores. Its journal had gone from about 3
to 6 MB.

**With the names and the arenas cured, it passed**, at 384ad90 with seed 0: 84 restores in 97 rounds and 3,025 commits, in 20 minutes.
All seventeen checks held, with 44 series of gauges. Over the last 2,000 commits an agent went from 14 to 18 MB, the pieces on a disk
from 108 to 118, and the journal stayed at 3.

etcd's memory passed narrowly: it rose from 46 to 103 MB and then stayed there, where the limit was 106. It holds its last 5,000 writes,
and Go as much again in garbage. etcd now runs with `GOGC=25`. Two more soaks passed, and no other was run:

| Code | Seed | Restores | Commits | Minutes | etcd's memory at rest | Its limit |
|---|---|---|---|---|---|---|
| 0d512f1, with `GOGC=25` | 1 | 84 | 3,027 | 24 | 31 to 67 MB | 72 MB |
| 2aee7d2, with packed records and a new store | 0 | 84 | 3,353 | 21 | 27 to 47 MB | 51 MB |

Along the way, `random_faults` ran with seeds 101, 105, 106, 121, 123, 131, 134, 141 and 142, and with no time to settle with 100, 102, 104, 108,
111, 113, 114, 122, 126, 130, 135 and 143. Three failed, as told above: 101, whose record passes the mended checker, and 108 and 111,
which pass with the cure.
