# B102: Some set-ups can give wrong files, and are not refused

**How it showed.** A line was doubled, with exit code 0, in three ways: undo records were purged together with the notes that list them; a machine whose disk has no
extended attributes came back with the job's files, but without its journal and `--dir`; and the power was cut under an ext4 without a journal. Kernels before 5.11 are now
[B113](bug-113-raw-calls-on-old-kernels.md).

**The cause.** In each, the rollback had no way to notice what was missing.

**The fix.** A process that makes its notes also makes an empty directory for them, outside the epoch's own. A purge deletes files and leaves directories, so a rollback
now misses the notes, and stops with 65.

Before the first commit, a disk that cannot keep the attribute of its first use is searched. If it has a file that was written between the job's founding and this
agent's start, the machine is left out.

**The tests.** `records_that_are_purged_together_with_their_notes_are_missed` in `crates/node/undo/tests/interruptions.rs`, and
`so_is_one_without_extended_attributes_and_a_spare_with_only_its_inputs_is_not` in `crates/node/files/tests/disks`.

**What it cost.** One `mkdir` for each process that writes, in each epoch. Before the first commit, a replacement without extended attributes needs inputs that have
kept their old times (`cp -p`).

**An ext4 without a journal** writes names and inodes in any order, so a synced line can outlast a power cut that takes its record. Such a file system is the root of many
virtual machines, so it is not refused, and a record cannot be made durable there without a sync of the whole disk. Instead the undo journal gets a synced mark, which names the
mount. A rollback that finds the mark of an earlier mount stops with 65; a machine with its own disk is left out. When the job is suspended or fails, the notes are synced and the mark
is removed, since a lost record is then missed. The test is `a_power_cut_under_an_ext4_without_a_journal_stops_the_resume_and_a_reboot_after_a_suspension_does_not` in
`tests/tests/files/undo_journal.rs`. The cost is that on such a disk every power cut is a stop, and so is a clean reboot after the job was killed. The message says how to go on after the latter.

**Surviving that power cut was tried** outside cutline, on such a file system in a loop device. Forty links were made and their directories synced, as is done for records on other unordered disks. After the cut and `e2fsck`,
two were left, since a link's inode cannot be synced. A record in a synced file took 0.8 ms against 0.03, and a change of a name makes about ten. A pin's count of links would need a sync too. So the stop stays,
and `b102_power_cut_under_an_ext4_without_a_journal.py` shows it.

**A sync of the whole disk between each record and its change** was then tried in cutline itself, without the mark. A job that wrote and renamed 100 files resumed rightly after a power cut and `e2fsck`, in the one trial that we made.
On a loop device, making and renaming a small file took 21 ms instead of 5, and 26 instead of 8 beside another writer (single runs of debug builds, on a busy machine). It is not merged: each such sync waits for
all that any program has written to the system's disk, and the test suite, which runs on such a disk and is bound by it, has not been run that way. A whole fix also has to sync so after the journal's other links.

**That sync, and two cheaper forms, break the pause of 100 ms.** A rank would wait for it inside a file call, where it cannot be cut. A script made one record at a time on a root disk of this kind, while another process wrote
and synced 512 MiB again and again, as a snapshot does. Other programs kept the machine very busy. Each form ran for a few seconds, twice, and the table has both runs.

| A record is | Median, ms | Longest, ms | Waits over 100 ms |
|---|---|---|---|
| a link without a sync, as now | 0.3, 0.4 | 7, 13 | 0 of 483 |
| a link and a sync of the whole disk | 52, 103 | 205, 1,448 | 23 of 82 |
| a new file, synced with its directory | 7, 44 | 198, 257 | 15 of 209 |
| a synced write into one file that has its blocks | 3, 26 | 181, 217 | 10 of 336 |

The last is the least that a durable record can cost. Without that writer it took at most 26 ms, and the whole disk's sync up to 690. None was merged, since each would slow every job on such a disk.

Withdrawing the mark after a whole sync cannot close the case. The mark has to be back before the next record, and a power cut between that and the next sync ends in the same stop.

**A data disk of that kind is now refused.** A new job of one machine stops with 2 if its undo journal would lie on an ext4 that is known to have no journal, unless it is given `--allow-memory-store`.
The test is `a_data_disk_whose_ext4_has_no_journal_is_refused_before_anything_is_written`, in `tests/tests/launch/starting.rs`.

The disk from which the system runs is not refused, and nor is any disk in a container, where that one cannot be told from the others. The machines on which cutline is developed and tested have
just such a root and no other disk, as many virtual machines do. Refusing it would stop every job there, also those that never meet a power cut. So on that disk a power cut still ends in the stop, and the case
stays open. A cluster's own disks are not refused either, since a machine whose disk is in doubt is left out and the job goes on.

**The wiped machine, once there is a commit,** is now searched too. It is left out if a file from the job's time lies beside something that is older than the job. A directory
that has been filled for a resume has nothing so old. The test is `so_it_is_after_a_commit_and_one_whose_files_are_all_new_is_not` in `crates/node/files/tests/disks`.

**Later,** the search by times was deleted, and a hidden ext4 came to count as one without a journal; see [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md).

**A limit.** If somebody removes an epoch's records, notes and those directories, and leaves the rest of the journal, nothing is left to object.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.

## Paying for the syncs was tried in four forms, and none was right

Each was built in cutline, without the mark. A job made 40 random changes after a commit and synced some files itself; the disk was then cut off and given to `e2fsck` (`b102_power_cut_amid_random_changes.py`).
With a journal in the file system, eight seeds of eight resumed rightly. The first form passed the simple case, so that case alone proves nothing.

| Form | Resumed rightly | The others |
|---|---|---|
| Each record's pad or file and its directory are synced, as on other disks without order | 0 of 6 | Five blamed another program, and one met a damaged inode. |
| No sheets, and every link is synced before it is named | 0 of 6 | The name of a removed record was still on the disk, and led to the next record that had got its inode. |
| Likewise, and a removal is synced before the inode is free ([patch](../patches/b102-sync-each.patch)) | 1 of 6 | All blamed another program, probably since `e2fsck` had cleared names whose inodes were not written. With the cure that the message names, `--if-taken redo`, 4 of 12 were right, 7 stopped, and **one gave a wrong result with exit code 0.** |
| The whole disk is synced before each change, and after each change of a name ([patch](../patches/b102-sync-whole.patch)) | 8 of 12 | Four blamed another program, each for the job's open log and some for other files. Half of the cuts came in the middle of the work. |

Making and renaming a small file took 39 to 50 ms in the third form and 44 to 47 ms in the fourth, against 2 ms (debug builds, two runs each, on a very busy machine whose disk was nearly idle).
The price is not what stopped them. The job's own inodes and names reach such a disk in any order too, so a durable record is not enough, and a stop that blames the wrong cause leads the user to a cure that can be wrong.
The stop therefore stays. Next to try is the fourth form with the rules for seals and claims of a disk without order, which should end its false blame.
