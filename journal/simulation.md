# What the simulator found

The protocol was written whole, and first ran inside the simulator.

## Choices
- **Our own loop, with closures on an agenda.** An enum of events would have needed a variant and a handler for each
  of some thirty things that can happen. A seed takes about 3.5 ms for 24 virtual seconds.
- **An explicit search in place of a model checker.** The simulated rank was already `Clone + Hash`, and the search
  is twenty lines. With markers sent lazily, none of the six bounds that we tried finished in 20 s. Sending them at once (a late
  marker is one that is long on its way) and a cheaper state and hash made small bounds possible.

## A wrong guess
We expected the seeds to find most of the bugs. The first 40,000 found one, in 17 seeds. The scripts found most of the
rest, because they demand *no rollback* or *within 5 s*, and a seed is content with the right answer in the end.
The seeds were also blind at first to a snapshot that hangs, since the job simply finished without it. Now the ranks
are held before their last step until something has committed.

## Bugs
Only the last could have lost a commit, and none a message. Numbers 9, 13 and 19 could have spoiled the job's files.

| | Bug | Found by | Cure |
|---|---|---|---|
| 1 | A thawed coordinator announced old news after its successor's. | seeds | It speaks only within 3 s of an answer from the ledger. |
| 2 | A deaf coordinator kept pulsing, and was replaced after 13 s. | script | A child is pulsed only after answering. |
| 3 | One write lost in a 3 s cut blocked the coordinator for its 8 s timeout, and cost it the office. | script | After 1 s it reads. |
| 4 | A freeze of all machines cost a rollback. | script | A stall does not count as silence. |
| 5 | The abort of a dead coordinator's snapshot was not announced if a host had died too. | script | It is part of the claim to office. |
| 6 | A spare coordinator that restarted took all hosts for lost. | script | It gives them time to find it. |
| 7 | A node that reached the ledger but no peer kept seizing the job: 65 rollbacks in 12 minutes. | script | Each lonely term makes it 16 times as patient. |
| 8 | A coordinator that had lost the ledger never looked for its successor. | script | It asks other members. |
| 9 | A leap of the coordinator's clock cut the wait for a lease short, and a thawed rank wrote after the rewind. | seed 37146 | Only time that was seen passing counts. |
| 10 | A deposed coordinator announced the end of a restore. | seed 14927 | That takes a write now. |
| 11 | A copy on a machine that was given up was forgotten, and the job stopped as hopeless. | seed 53543 | The record keeps former holders. |
| 12 | A full disk during a restore from the archive ended the run. | seeds | It waits for room, with a warning. |
| 13 | A later allocation began again at term 1, so its notes in the archive sorted below the old ones. | reading | Terms go on. |
| 14 | A store that was slow to open passed for empty. | reading | A node joins once it has looked. |
| 15 | A copy that was lost just after arriving was waited for without end. | reading | Its node reports it as failed. |
| 16 | A restore whose coordinator died at the last stage was never announced as finished. | reading | The successor does it. |
| 17 | An agent panicked on an order that named a node just gone from the roster. | reading | It waits for the next bulletin. |
| 18 | A rank that saw a dead peer's lock go, and exited with 1, ended the job before the loss was known. | a test on real processes | An exit counts once every host has echoed a later pulse. |
| 19 | A leap of a *parent's* clock was added to its child's lease. | 3 seeds in a million | The child's last message moves with the leap. |
| 20 | A coordinator that was deposed during a freeze of just under 3 s still announced old news. | 1 in a million | After a stall it reads the ledger first. |
| 21 | The wait for room of number 12 outlived its restore, failed later, and stopped the job. | 1 in a million | That failure counts only while fetching. |
| 22 | A repaired copy was recorded only once all repairs were done, so the job stopped as hopeless while its node was away. | 1 in a million | It is recorded at once. |
| 23 | A bulletin that left out its record was completed with an older one, and the node collected the commit. It took a hole in a stream, which the simulator's reset can leave and TLS cannot. | seed 4807068 | A bulletin names the one that it follows. |

Reading the traces also showed that a restore after a silent death waited 3.15 s for a lease that could have ended
with the silence. Now it does, and the ranks run again after 4.6 s.

## Planted bugs
Each was put into a copy of the protocol by hand, one at a time. The columns count failing scripts (of about 80),
failing seeds (of 4,000), and whether the exhaustive search failed, where it runs the changed code.

| Bug | Scripts | Seeds | Search | The oracle said |
|---|---|---|---|---|
| Commit on one copy | 74 | 3,679 | | P1 |
| Skip the audit | 60 | 1,252 | | P3, lost |
| Drop recorded messages | 76 | 3,400 | yes | P3, lost |
| Go on recording after the marker, which doubles messages | 76 | 3,099 | yes | P2 |
| Do not count the replay | 40 | 751 | yes | P3, miscount |
| Do not cut on a newer marker | 2 | 709 | yes | nothing commits |
| Report a tally only once | 3 | 660 | yes | nothing commits |
| Keep an uncommitted snapshot, and restore it | 9 | 181 | | P4 |
| Rewind files to the last snapshot opened | 25 | 966 | | P4 |
| Skip the rewind | 48 | 1,826 | | P12 |
| Load before every host has rewound | 24 | 434 | | P12 |
| Collect the commit when a snapshot is aborted | 29 | 740 | | P5 |
| Take a timeout for success | 8 | 985 | | called saved, not committed |
| Announce before the ledger confirms | 78 | 4,000 | | the same |
| Do not announce an inherited commit | 2 | 28 | | restored before announced |
| Do not outwait leases | 2 | 11 | | P16 |
| Count a lease from its arrival | 2 | 10 | | P16 |
| Ignore the last coordinator's leases | 1* | 7 | | P16 |
| Count a leap of the clock | 1 | 1 | | P16 |
| Believe an old incarnation's facts | 6 | a panic | | |
| Believe an old incarnation's exit | 1* | 0 | | |
| Begin a later allocation at term 1 | 1 | 2 | | P4, P12 |
| Ignore failure domains | 1 | 0 | | |
| Believe a ledger that is behind | 3 | 0 | | |
| Do not report a lost copy | 1* | 0 | | |
| Audit with plain sums | 0 | 0 | no | |

\* No script caught it at first, so one was written.

Plain sums are enough while channels lose nothing, and simulated ones never do; `crates/core/protocol/tests/cut.rs` catches
that bug. Two other plants changed nothing that could be seen: restoring an uncommitted piece *without* also keeping it
(it has been collected by then), and believing an old incarnation's "stopped" (any stop ends all ranks). Leases are the
thinnest spot: about one seed in a thousand reached them at first. The oracle now counts a running rank that holds a
lease as writing. That doubled the rate, and the next million found number 19, which the million before had missed.

## Runs

| Seeds | Code | Failed | Went through |
|---|---|---|---|
| 0 to 1,000,000 | before the archive and the stricter lease check | 0 | 6.0 million faults, 5.4 million commits, 721,000 restores, 275 virtual days; 56 minutes of processor time |
| 2,000,000 to 3,000,000 | with both | 5: numbers 19 to 21 | about the same |
| the same again | with those cured | 1: number 22 | about the same |
| 3,000,000 to 3,100,000 | with that cured | 0 | a tenth of it |
| 2,000,000 to 3,000,002 | 3afa726, with all of the fixes above | 0 | 6.0 million faults, 5.5 million commits, 739,000 restores, 271 virtual days |
| 4,000,000 to 5,000,000 | 2aee7d2, with torn notes | 1: number 23 | 6.0 million faults, 5.5 million commits, 738,000 restores, 271 virtual days |
| 4,700,000 to 5,000,000 | with that cured | 0 | three tenths of it |
| 7,000,000 to 7,100,000 | 051ab22 | 1: two nodes that had had lonely terms sat out their penalty, in turn, before they left a job that had ended | a tenth of it |
| 7,000,000 to 7,200,000 | c5f9469, which waives it for such a job | 0 | two tenths of it |

A cure shifts the story of most seeds, so a kept seed soon proves little. The bugs of the later runs were traced in the
code that they failed on, and 19 and 22 have scripts that fail without the cure; 20 and 21 have only their seeds.

The search of the ranks alone (`explore-cuts`; [the whole group](exhaustive-search.md) came later), with an abort possible at every step and one crash at any:

| Words sent | Snapshots | States | Time | |
|---|---|---|---|---|
| 2, by one rank | 2 | 526,467 | 4 s | in the tests |
| 2, by two | 1 | 1,247,680 | 10 s | in the tests |
| 3 | 1 | 3,232,876 | 35 s | |
| 2, by two | 2 | 39,397,328 | 7 min | |
| 4 | 1 | | | stopped unfinished after 25 min |

None that finished found anything.

## Sieges

100,000 seeds from 3,000,000,000 on were run with the fixes of B1540 to B1544 that exist, and before those of B1490 and B1492. 99 failed the check of liveness:
58 as [B1543](bugs/bug-1543-host-reaches-too-few-disks.md), and 41 otherwise. Seventeen of those were looked at, and gave [B1545 to B1547](bugs/bug-1545-sieges-that-stop-the-commits.md).

That check excused any siege in which only faulty machines held some piece. It now does so only if the piece is not archived and out of every healthy machine's reach,
and going back may be refused only for a piece that is really lost. With those checks and the fixes, a second run of the same seeds was stopped after 50,000, for want of time.
59 failed, all because nothing committed. In 33 of the first 39 the commit was archived, as in [B1692](bugs/bug-1692-restore-waits-for-a-poor-holder.md). One is B1693, and the rest were not traced.
With those two fixed, 4 of the 50,000 failed, all as [B1880](bugs/bug-1880-restore-takes-the-slower-holder.md).
With that fixed too, 3 of the next 50,000 failed: [B1881, B1882](bugs/bug-1881-commit-counts-a-machine-that-has-left.md) and [B1883](bugs/bug-1883-slow-host-waits-for-an-avoided-spare.md).

The ledger's votes are not simulated, only older commits are damaged in the archive, and no bug was planted to prove the checks of a drain and of going back.
