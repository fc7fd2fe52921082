# Stopping when a script has taken lost output

**The problem.** A rollback cannot undo what a script has done. With losses soon after a commit, a monthly packer lost days with exit code 0 in 20 runs
of 20 ([B4](bugs/bug-004-directory-archived-twice.md)), and a model took a script's second answer for the next ([B138](bugs/bug-138-answer-to-a-repeated-request.md)).
A harmless archiver makes the same calls as the packer, so only the user can tell them apart. Hence `--if-taken stop|redo`, with `stop` as the default.

A stop needs better evidence than a warning. It must come when a script has taken a file, also after a power cut, and never when the job has removed the file itself.

## Options for the evidence
| Option | Result |
|---|---|
| The notes, as the old warning used them | They are not synced. A note of a removal that a power cut or a dead NFS client has lost makes the job's own removal look like a script's. With kills at chosen calls, the warning came falsely in five seeds. |
| The notes, and no stop where they may be short | Never false, but blind after every power cut and every loss of an NFS client. Not built. |
| The undo records alone | "Absent at the cut and absent now" is true of every temporary file. |
| A record for each creation and each removal | A lock file that is made and removed in a loop fills the journal with inodes. Not built. |
| A record for each name and file, removed before the file is | A rank can remove a file that another has just renamed there, without ever having seen it. Not built. |
| **A few records for each name and epoch** | Chosen. They are symbolic links, which ext4 and XFS write in order with the calls, and a file server before it answers. |

## The rule
An excuse is recorded before its call (`emptied`, `arriving`), and a claim after it (`placed`). So at every instant a name with a claim and no excuse leads to the job's file.

A name that the job removes and makes again would stay excused, so the call that fills it removes `emptied`. That is sound only if no other removal relies on the record.
A second remover therefore leaves `emptied-again`, which stays, and the filler holds a lock from seeing the name empty until it has removed the record. A filler that finds a claimed
name empty with no excuse records `missed`, since its own file is about to hide that.

The same survey serves three moments: the rollback, each snapshot (for the early warning, and for files that are being made again), and the agent's patrol just after a restore.
It reads claims before it looks and excuses after, so it holds while ranks run. The rollback checks before it writes down anything else. Its first findings about
deliveries and edits stand when it is repeated, and they would be hours old when the user resumes.

**Cost, counted and not timed.** One symbolic link for each new name, each removal, and each older file that is changed in an epoch; three for a rename; and three lookups for a creation.
Where the journal is on another disk, or on a local file system other than ext4 and XFS, each of those is also synced once for a name and epoch. One agent reads these records at each snapshot.

## What the last call has left
Those excuses say too much. One stood for the rest of its epoch after a race or a failed call, for all later epochs, and for any file that a script put in the place of the job's.
So the job's calls on one name also **take turns**, under a lock on one byte of a file in the journal. A call has a record `changing` while it is under way. It then replaces the record `left`, which says what is
there now, what the epoch's first call found, and whether any call has missed the file of the one before. The survey walks these through the epochs, and compares the last with the directory.
A rank that has missed a snapshot records in the newest epoch, so the order holds. A call that fails takes its excuse back.

A call that meets another's `changing` waits for it to go, so the record is the lock where locks do not reach. If both calls have used one kernel's lock on one file, the other process has died.
The waiter then ends that call by what it finds, and keeps it as `interrupted`, so that the rollback can still pair the two names of a rename. A wait of 60 s for one call asks for a restore.
At first such a name was marked `contested` and judged by the excuses alone, which was blind once the job had removed it. The cost, counted, is a lock, two links and up to two removals for each name of each call, and up to four syncs where records are not ordered.

- **A rank that dies in its call** leaves `changing`. The rollback claims the name if a new file is there. A file that was being renamed has one of its two names, so if it has neither, it was taken.
- **A record that fails after its call** used to leave `changing` for the epoch, while the rank went on. Now the rank waits for room, for 50 s as a rollback does, and then fails.
  It cannot wait for ever: no snapshot is cut in the middle of a call, and it may take a commit or a restore to make room.
- **An interrupted rollback** used to void all claims before its first change. Now it withdraws each one [after it has taken that name away](bugs/bug-004-directory-archived-twice.md#a-rollbacks-own-removals), and claims what it has put back.
  It deletes a file by renaming it to a hidden name first, which is the removal and its record at once. It used to skip its records on a full disk, and now waits for room.
- **A file that was cut short** lacks a write that the [receipts](receipts.md) show to have been made, beyond its end or as zeros. A log lacks one of the job's runs at any offset.
  The runs are exact, since [appends take turns](#appends-take-turns).
  A write counts as made once a second receipt says so, which costs a `pwrite` and has not been timed.
  Whether the job has the file open no longer matters. Other bytes in the place of the job's are an edit, which is set aside.
- **A redone creation that meets another program's file** went on with `EEXIST`, or in that file. That is a paused plain run only if the file is no answer to the lost work, which nobody knows.
  So the rollback lists the names that the lost work had created, the job's next creation ends each entry, and a creation that finds a file there first stops the run.
  Paths mean nothing once the job has renamed a directory. From then on the last part of the path counts, in every directory that the job has made since the restore, unless the job has filled that name.

## Appends take turns
A receipt comes before its append, at the size that the file has then. If another append came first, the receipt was wrong, and all bytes from there to the real end were marked as unknown.
Processes that share a descriptor could also be told one another's offsets. So an edit of raced lines was missed, and of a log with several writers only the runs before the first gap were looked for.

| Option | Result |
|---|---|
| Search the log for each append's length and checksum | Two processes that write the same line both find the first copy, and the second goes unchecked. Not built. |
| A lock on the log | It would meet the program's own locks. Not built. |
| **A lock on one byte of a file in the journal** | Chosen. It is held from reading the size until the run is noted. The kernel makes appends to one file wait for one another anyway. |

A colleague's append can still come first. The descriptor's offset is exact then, so the receipt is withdrawn and logged again at the right place. That also serves for an append that has failed or come out short.
An append counts once a second receipt says that it has returned, so one in which a process has died hides no other. The cost, counted and not timed, is two `fcntl` calls and one `pwrite` for each local append.
A process that is stopped in its turn holds up the job's other appends to that file until it goes on or dies.

## Answers to a request that stays in place
Nothing is taken then, so only the answers show. The first rule was: a name for which lost work had waited may bring one foreign file, and a second stops the run.
It stopped two of the first three runs beside a script that waits for `cutline confirm`, which is the cure that the message names. Such a script answers only after a snapshot.
So the rule now needs an answer that came with no snapshot since the rank last put a file in place.

## What went wrong on the way
- The rollback noted a name as taken if it was empty when its turn came. But the rollback moves directories back before that. The tests in which ranks change files at random found this at once, after their default had become `stop`.
- `arriving` held the file that the rank had seen under the old name. Another rank can replace that just before the call. Now the file counts only if a claim confirms it.
- A name was claimed as soon as its file had a record. Fortran opens inputs for writing too, so replacing one would have stopped the run. Now the first write claims it.
- The syncs of a turn lengthened the time between a creation and its note, in which a death made the file pass for a delivery. The turn's records now vouch for it.
- A log's baseline has only the job's lines. After a second loss the file may no longer count as a log, and the rest then looked like an edit. It is now marked as unknown.
- A listed name was first known by its path. The tests that change files at random moved its directory, filled it there, and moved that back.

## Limits
- A script that has only *seen* a trigger before the rollback, and afterwards removes only files that a commit has, makes the calls of an archiver of settled files. Those must not stop the run.
- A script that leaves the request in place is not noticed if it answers only after a later snapshot, as one does that waits for `confirm`,
  or if the model treats the answer like a steering file.
  A file that is always there, and is answered in place, is a steering file too. [B138](bugs/bug-138-answer-to-a-repeated-request.md) has the rule for answers that nobody was waiting for.
- What an interrupted call or a power cut hides is argued on [B4's page](bugs/bug-004-directory-archived-twice.md#what-no-record-can-show).
