# Seals: one rule for a script that changes the job's files

Seals on file servers and on other disks came later, and are in [files at rest](files-at-rest.md).

## The problem
A rollback undoes the job's changes, and the job makes them again. If a script has changed one of those files too, the rollback can undo its change, or the
redone work can see it too early. Four rounds of special checks had left 47 of the 1,597 recorded cases of `tests/generated/product.py` with a wrong result
and exit code 0, and 44 of 1,000 further ones.

| Cases | Cause |
|---|---|
| 15 | A power cut took the notes of how the job had left the file. |
| 13 | After a commit within redone work, removals, open files and renamed files were exempt. |
| 11 | An edit of mapped bytes was recorded, but only a rollback looked. |
| 7 | After a power cut, a file that was only renamed or given a mode was not compared. |
| 1 | After a power cut, all listings of a directory in which the job had changed a name were dropped. |

## The design
A file is *in hand* during a call of the job's, and *sealed* otherwise (`undo/src/seals.rs`). The seal has its size, time, mode and attributes. It is an
extended attribute of an empty file in the journal, so ext4 and XFS write it in order with the file's own time, and it outlasts a power cut without a sync.

The judge (`undo/src/judge`) compares seals and uses with the disk before a rollback, before each commit that follows one, and at the end. Its rule is one pure
function: a change stops the run if the job could see it too early, or could destroy it. The lost work's files stay *guarded* across commits, until every rank
has repeated its uses of them or a script has asked `cutline confirm`. After a power cut the number of uses is not known, so only the second ends the guard.

## What was tried
| Option | Outcome |
|---|---|
| Compare `ctime` with the cut or with the death | It cannot work, since these edits lie between the job's own writes. |
| Commit nothing until the job has caught up | It cannot work, since after a power cut nobody knows how far that is. |
| Sync each receipt before its write | It would close most of the rest, and make a small write [about 30 times slower](#two-histories). |
| Stop for every broken seal (e27eda35) | No recorded case was wrong. But 28 right cases stopped, 7 of them for good, and so did a run with a colleague's line in its log. Ten tests failed. |
| One exclusive lock for each file (e27eda35) | A rank that was held up in a write held up all other writers of that file, and two tests hung. Now the lock is shared: the first to come compares, and the last to go seals. |
| Drop the check of receipts (e27eda35) | It missed edits that keep the time, and left file servers with no guard. The check is back. |
| Let a moved `ctime` break the seal | Every link moves it: the journal's pins, `cp -al`, another job that reads the file. A form that allows for our own links [was built, and failed](#two-histories). |
| Let a moved `ctime` ask for a hash | This was kept, for guarded files that the job reads and is not changing. It had a limit of 32 MiB, which was B1668's rest. Now a larger one is read too, without its holes; that was not timed. |
| Seals on a file server | A client's cached status cannot be held against another client's call. The note that each process already sends at its first change and at its close serves as the seal, and costs no request. |
| Guard the bytes of an input that the job has only renamed | That caused the seven lost runs. The replay of inputs gets those right, so only their names are guarded, except on a file server and after a power cut. |
| Excuse all writes to a mapped file once the job has made a call on it | That was B1030's rest. Now the seal's own events, in the same `inotify` queue, bracket each of the job's calls. |

## Numbers
Each case ran once, on a machine with a load of about 100. "Wrong" is `FILES` or `SEEN`. In the rows with the judge the working directories were on tmpfs,
but each power cut has an ext4 of its own. The file server is `bindfs`; no real NFS was tried.

| Cases | RIGHT | STOP | LOST | Wrong |
|---|---|---|---|---|
| 1,597 recorded, 6651ccef | 620 | 860 | 62 | 47 |
| The same, e27eda35 | 630 | 901 | 66 | 0 |
| The same, with the judge | 643 | 893 | 61 | 0 |
| The 91 that had been wrong, with the judge | 7 | 82 | 2 | 0 |
| `--server --sample 150 --seed 65`, with the first guard for servers | 35 | 92 | 6 | 17 |
| `--server --sample 200 --seed 66`, after a first round of fixes | 53 | 129 | 7 | 11 |
| `--server --sample 200 --seed 67`, after a second | 45 | 140 | 10 | 5 |
| The first 197 of those, with [promises and the watch](#open-and-mapped-files-on-a-server) | 44 | 144 | 9 | 0 |
| `--sample 300 --seed 6501`, of the cases that are not recorded | 78 | 210 | 12 | 0 |
| The 1,597 again, with that build | 642 | 894 | 61 | 0 |

Of the last five on a file server, four are edits in place of a mapped or open file, for which see [below](#open-and-mapped-files-on-a-server). The fifth set an attribute of a new file; a fix for that came afterwards, and the case was not run again.
The case that went from right to a stop is `input stat mode after power one`, since the replay now compares modes.

With e27eda35 an append rose from 32 to 56 µs and a creation from 645 to 906 µs, in a debug build. The shared lock adds four calls to each write, which was not timed.

`wander.py`, whose job is alone, ran 184 times on three successive builds, and not with the usual 500. On the first, 91 were right and one stopped; the second wrong guess below is its cause, by reading.
On the later two all 92 runs were right, one of them with that seed. A viewer, deliveries under new names and a STOP flag went on through four node losses in 3 runs of 3. After power cuts the flag stopped 2 runs of 2,
in the replay of inputs, as it does on 6651ccef.

## Wrong guesses
- The first guard for file servers passed its own test, and the first sample had 17 wrong results. A client's modes were not believed, an edit that the watch had found
  was set aside without a stop, and a log's check ended as soon as the job had written more than the lost work.
- A look for taken outputs that had only ever run before a rollback, or for a warning, was made to stop a running job. It read the records before the names of the
  directories, and so raced with a job that was removing them. One seed of `wander.py` found that.
- The agent guarded a real `$TMPDIR`, whose files the ranks did not seal, and so took the job's own writes for a script's. A system test found that.
- Replaying listings after a power cut mended one case, and let another miss that its directory had been exchanged.

## What leaves no evidence
Three acts were said to leave none. Each claim was too wide, and this is what stands.

1. **An edit during one of the job's own calls on that file, followed by a power cut.** The seal takes it in, and the receipts are gone. With a write every millisecond 1 of 12
   edits was undone, and with no pause 7 of 12. That is unavoidable only for bytes that the job may have written itself. For other bytes the seal could hold the
   range of all writes, at no sync. It was not built, since a file with a header and growing records has one range over everything.
   If the power cut itself falls into a call, the file stays in hand, and a later edit is missed too; a later change of its mode is not.
   An edit that puts the time of modification back is missed at any moment around a power cut.
2. **A store through another program's mapping, to a file that the job has mapped for writing too.** It raises no event, and moves the time as the job's own store does.
   The rest of the claim is refuted. A `write` to a file that the job both maps and writes is now found, unless it comes during one of the job's calls or in the last
   milliseconds of a lost node. A store to a file that the job has not mapped moves its time, and so breaks the seal, unless that page was dirty already.
   On a file server only a write from the machine of a rank that has mapped the file is seen.
3. **A plain read of a half-remade file.** It is not true that this leaves no evidence: on the same machine `inotify` reports a `read`, also under `noatime`. But a viewer
   leaves the very same events as an archiver, and must not stop the run. A load through a mapping, and a read on another client, leave none.

A file server adds a fourth. A client can send its bytes and die before it has sent their receipts. So whatever lies where it has promised nothing may be its own.

## Open and mapped files on a server
| Option | Outcome |
|---|---|
| Send every receipt before its write | It would be exact, at one request for each write. It was not built. |
| Note a close after each write, as time allows | It was not built, since a close also tells the watch that a file is finished, and the rollback that no client has cached writes. |
| Promise to send receipts first below some offset (`Change::SentBelow`) | This was kept. A process that writes seldom promises all. A burst gives up the bytes beyond its last write, and then all, in two requests. An older file costs one request for each process and snapshot. Nothing was timed. |
| Hold a file with several writers against their promises | This was kept, if each has made one and none is a child, which may share an offset. The lowest promise counts. |
| Watch mapped files with `inotify`, as on a local disk | This was kept (`seals/mapped/on_server.rs`). At first any call of the job's on that file excused all writes until the next cut. Now [the receipts bracket its writes](#two-histories). |

A wrong guess: the first watch was set through the journal's pin, and saw nothing. `bindfs` shows each name of a file as an inode of its own.
The agent also first asked whose a write was, and only then recorded it. Under a load of 100, the node was lost before that in 2 of 15 cases. Now it records the write at once, and the rollback asks again.
A new size is found apart from all this, since the first receipt that may change it is sent at once.

## Two histories
A rollback sees only bytes, times and the journal. Suppose that a script's change leaves the same three as a job that is alone and meets an ordinary
failure. A stop would then end that job, and going on would undo the change. No rule is right for both, so only more evidence can help, and the job has to pay for it beforehand.

**The job's own change has lost its receipt.** In the first history a script writes X at some place, and the job's machine is lost. In the second the job writes the same X there at the same moment.
The file's page reaches the server or the disk, the receipt's does not, and the machine is lost. The bytes and the times agree. A script leaves the journal alone, so that agrees too if the job's write leaves no lasting trace in it.

`tests/known-issues/twins.py` shows this with a real job. It copies the disk's image before and after that write, and compares all files, links and attributes in the copies.
The page cache above the image stands for the lost client's cache, and `bindfs` for the server. Each form ran once, and no real NFS was tried.

| The job's change | Entries | What differs | So this cannot be found |
|---|---|---|---|
| `log`: a line after a burst of 100 | 29 | the file alone | a colleague's line (B18) |
| `burst`: a write after 100 scattered ones | 33 | the file alone | an edit after a burst, with one writer or several |
| `store`: a store through a mapping | 37 | the file alone | another client's edit of mapped bytes, and a local one in the instant of the loss, whose event dies with the agent |
| `other-disk`: a write to another disk than the journal's | 35 | the file alone | an edit before a power cut, where no seal lasts (B1669) |
| `seldom`, the control: a write under a promise | 33 | the file and the receipts | nothing: this edit is found |

**The edit leaves only a time.** That is so for old bytes far from the job's writes, of which nothing is recorded, and for bytes that the job then writes over. In the second history the file has had those old bytes all along, or the
covered edit was never made. What is left is a time that is later than the job's receipt. But a server sets the time when a client's cache sends a write, which may be at any later moment. This step is argued, since `bindfs` has no such cache.

**The edit puts the time back.** Then only the time of change has moved. In the second history the journal has linked or unlinked the file. `twins.py times` finds a job's files in just that state in 18 of 24 looks: a closed file
always, and an open one after each commit. So a seal that held that time as it is would stop nearly every job. Of bytes near the job's writes the receipts still tell, unless the power is cut.

| Evidence that would part them | Local ext4 | `bindfs` |
|---|---|---|
| None: a write of 64 bytes and its receipt, as today | 19 µs | 110 µs |
| Each receipt is synced before its write. That parts all but the stores of the first kind. | 638 µs | 3,093 µs |
| Each write is flushed, and its stamp is synced. That parts the second kind. | 2,946 µs | 7,245 µs |
| Each file that the job writes is read and hashed whole at each cut. That parts old bytes, also under an old time. Reading 64 MiB took: | 0.05 s | 0.12 s |

These are from `twins.py costs`, which makes the bare calls. The first three rows are medians of 51, at a load of about 90. A store would need a page fault and such a receipt each time, which was not measured.

**Where this proof does not reach.** In three cases more evidence could be had for less. The first attempt was taken out, and the other two were kept.
- On a local disk without a power cut, `inotify` would report an edit that puts the time back, at two watches for each file. That is not built.
  The attempt put the time of change into the seal, and let the notes of `times.rs` renew it at the journal's links and unlinks. It found the edit that the job had written over.
  But it also stopped for `ln`, for `touch -a`, and for a link that came and went without its note, as when a node is lost between the two. It failed 3 of the 30 tests of seals.
- On a server, it also reports a local edit of a mapped file on which the job makes calls. That is now used, with the receipts as the witness. A process that has mapped the file
  logs that each write has returned (`Change::Returned`), at one more append to its log. After an event the agent counts the writes, and then empties its queue. If all had returned,
  a later event with the same count is another program's. An edit is still missed if it comes between a call and that count, or is the first event after a cut while the job has the file open.
  So it is after a truncation, an append, a change of attributes, or writes by several threads at once, and while a process that has not mapped the file has it open and written.
  In a staged test on `bindfs` the edit stopped the rollback, and a job that was alone went on after 80 writes among stores. The cost was not timed.
- On NFS, a receipt sometimes has the checksum of the bytes that a small write has replaced. The rollback now compares it with the same process's last write to the same range
  (`edited_between`), for an open file, below its promise, and in a cell with one writer. A table of receipts finds the edit, and none without it. No real NFS was tried.
  The first write after a cut has no such checksum, and another client's edit shows only once this client's cache has it.
