# Replaced inputs, stale copies, and settled output

Nothing here was timed.

## An open input
A forcing file was replaced after a snapshot. The restored rank opened it by name, and the total was 38 instead of 6.

| Where to take the file's identity | Verdict |
|---|---|
| In the rank, at the cut | A hash is too slow for the pause. And a rank that cuts later may still write to the file. |
| In the agent, through the undo journal | Exact, but every node would read the records of the whole job at every snapshot. |
| Size and time at the cut, from the client's cache; the hash in the agent, if they are still the same then | Chosen. A file that changes in between is being written by the job, or was edited at the cut, and is left to the journal. |

The first plan was a sampled hash for all files. But a spare's copy has another modification time, so the hash is the only evidence, and
a corrected record in a forcing file is just what a sample misses. So files on a machine's own disk are hashed whole up to 1 GiB, once.
Shared files are hashed only up to 16 MiB, because every node would read them. A larger one whose time has changed stops the restore.

Stopping is safe, but a plain run goes on, so an open input is also pinned by a hard link. A copy would survive an edit in place too. It was
rejected, because a rank that reads a steering file again and again would then never see another edit. The journal's own pins would not
do either, since a rollback removes them with their epoch, and a second restore from the same snapshot needs the file again.

`--resume` overrides the check only for a new command, since Fortran programs often leave their namelist open. A job script that always passes it would otherwise accept new bytes in the middle of a run.

## A spare's stale copy
A file that the ranks have never opened is in no record, and next month's forcing is such a file. So each snapshot also has the
fingerprints of what lies in the block's own directories. Refusing a spare for any difference would be wrong, since machines have their own
logs and notes there. A file that differs is only remembered, and stops the job when a rank opens it.

A wrong first version left out only the files that travel. But the agent looks after the cut, so it also saw inputs that the job had just
begun to change, and would have called the spare's good copy stale. It now asks the journal afterwards what the job has touched.

## Settled output
| Where the list of outputs lies | Verdict |
|---|---|
| In the ledger | It is too large, and grows with the run. |
| In the pieces | The command would have to fetch a part of every block's piece from another machine. |
| In the journal, one file for each block and incarnation | Chosen. It lies where the files lie, so whoever sees them can read it, and no node is asked. |

A file counts only while it has the size and time with which it was listed. That covers a file that another machine is writing again, and
it keeps an archiver from taking a file twice when it has converted it in place.

## The exact rules

[The guide](../docs/guides/replaced-inputs.md) has the common cases. These are the details and the rare cases that it leaves out.

It also stops for a replaced file that has no link: one that lies on another file system than the journal, belongs to somebody else,
is only mapped, or had no hash yet. The snapshot stays usable. A new command that finds such a file stops with 2.
With `--resume` the ranks read on in a file that was edited in place, as they would in a plain run, but not in one that has replaced theirs: put the old
version back, or name the file with `--exclude`. In the middle of a run, `--resume` does not override the check.

- The link shows in `ls -l` until the first commit after the job has closed the file. Until then `gzip` needs `-f` for it.
- It does not matter who has made the file. The job's own finished output counts as an input while a rank is reading it back.
- A file is the same if its identity, size, `mtime` and `ctime` are, or if the hash of all its bytes is. So touching it, copying the same bytes over it or
  appending to it does not stop a restore once it has a hash. A file of more than 16 MiB is hashed in the background, and a snapshot waits up to 5 s for that. If
  all blocks together would read more than 16 GiB of a shared file, and each more than 256 MiB, one node hashes it for all, and no snapshot waits.
- Until a file has a hash, a `touch`, `chmod`, `ln` or append cannot be told from an edit, and stops the restore. If the old bytes are unchanged, run the command
  again with `--resume`. cutline itself makes no link to such a file, so other jobs that read it are not disturbed.
- A file that is replaced while the images are being loaded makes the restore begin again.
- An input that was replaced *before* the snapshot, while the ranks kept the old version open, is copied into the snapshot. If that happens just after the cut, the
  snapshot is taken again.
- A closed input may change at any time. Redone work gets the old version, and a new command asks about it.
- The operating system's files, under `/etc` and `/usr/lib` for instance, and paths named by `--exclude`, are not compared.

The job itself may rename or change a file that has no hash, which moves its `ctime`. If somebody else edits that same file in place around that time, and gives it its old size
and `mtime`, nothing shows the edit. The ranks then read on in the edited file, as they would in a plain run.

| Since the lost work read the file, somebody has | The redone work |
|---|---|
| Touched it, or copied the same bytes over it | Reads it. |
| Appended to it | Gets the old version if that is small and was closed, and otherwise finds its end where the lost work did, by `read`, `fstat` or `lseek`, until it has met that end as often. A `readv`, a direct read, a `FIONREAD` or a `stat` of `/proc/self/fd/N` that would see more stops with 65, and so does any growth of a mapped file. |
| Shortened it again, or changed what had been appended while it was open | Stops with 65 if the lost work had read the file in between. After more than 16 MiB of such growth since the snapshot, any further change stops it. |
| Appended to it, and the job writes it too | Stops with 65, unless you give `--if-taken redo`: at the restore, or for a later append at the next snapshot or the job's end. That holds until the work has been redone and committed. Give the script a file of its own. A static program under `--exclude` counts as a script. |
| Edited, replaced or removed it, and it has up to 256 KiB | Gets a copy of the old version, with a warning. It stops with 65 if it meets the copy's end more often than the lost work is known to have, since the file may have grown first. |
| Replaced a larger one, under a name that the rank had seen replaced before; or pointed a link elsewhere | Gets the old file, with a warning. |
| Changed it in any other way, or edited it in place while it may have been open or mapped in any of the rank's processes | Stops with 65, and names it. Put it back, or name it with `--exclude` if the job does not write there. |
| Exchanged or removed what the job has renamed, linked or removed, or its directory, or a link to that | Stops with 65 before that call. |
| Removed what had made a `mkdir` or an exclusive creation fail | Fails as often again, if it then got the name, as with a lock. Otherwise stops with 65. |
| Changed a symbolic link that the job has read, as `realpath` does | Stops with 65. |
| Delivered it under a name that the job had emptied | Gets it again if it is small. If one more delivery was waiting at the loss, it stops. |
| Put a file or a directory where the lost work had found none | Does not see it, by `open`, `stat`, `access`, `chdir`, `unlink` or a listing, until it has looked as often. |
| Removed or changed one that the lost work had only looked at or listed | Still sees it, with its old size and time, until it has looked as often. An open of such a directory stops with 65. |
| Taken a file that the lost work had made, and then delivered the same bytes twice under a name for which it was waiting | Stops with 65 even under `--if-taken redo`, since that may be a second answer to a repeated request. |
| Changed a file at which the ranks take turns, and they share out their tasks differently this time, as in a task farm | Stops with 65, at the latest when the rank exits. Give each task's input a name of its own, and keep it. |
| Rebuilt the program or a library, before the first commit | Stops with 65. |

A new command that begins the job again, because there is no commit, stops at a changed input instead of reading the old one, and finds files that have come since. With
`--resume` it reads the old one. It reads what is there if the last command was interrupted with Ctrl-C on one machine, or was refused.

A file that the lost work had open or mapped is watched until the redone work has closed and unmapped it. If somebody edits it in place meanwhile, the run stops
at the next read. If the file is mapped, or the rank has had a child or used `sendfile` or the like, it also stops at the next `close`, `munmap` or snapshot, or at the rank's exit.
Exclude a steering file that the model keeps open.

A rank copies up to 16 MiB and hashes up to 128 MiB between two snapshots, and files of up to 32 MiB each. The agent hashes larger ones
in the background. Until it has, a `touch` of such a file or an append to it stops redone work. The notes go when the work has been redone and committed.
`cutline files --settled` leaves out the files that the work since the oldest snapshot has read.

If the journal's disk is full, a call that needs a note waits for room, with a warning.

Redone work can still get other inputs, unnoticed, if

- the ranks share out their work differently the second time, a file is staged under one name, and several ranks read each version of it;
- with `--if-taken redo`, a script answers the job's requests under one name, which the job empties each time. It answers a repeated request again, and the job takes that for the
  next answer. By default the run stops. Put the request's number into the answer's name;
- the file lies on a machine's own disk, that machine is lost, and it alone had been given that version since its last snapshot;
- a file is edited in place and given its old size and time, while it has no hash or is mapped, and a link or rename by the job or by cutline has moved its time of change as well;
- somebody appends to a file that the job both writes and reads, and no receipt can show that;
- notes were lost, and somebody removes committed output that the lost work had read;
- the file belongs to the operating system, as all below `/dev` but `/dev/shm` does, or to Python's installed packages.

- **Take a file only when the model has gone on to the next.** archive.sh waits until, between two looks at which the file was settled and
  the same, a later one appears in its directory, whose name differs in one number or date. Any other file waits for the job's end.
  If your model goes back to earlier files, or begins the members of such a series at different times, leave them out of the pattern.
- **Never overwrite.** If the archive has other contents under the name, archive.sh leaves both files as they are, says so, and ends with 1.
  It deletes an original only after comparing it with the copy.

After a loss, a file that is being made again is not listed until it is as long as it had been.
A file that you have moved, deleted or changed is no longer listed while the job runs, so a script takes each file once.

**On a cluster**
Run the command on any of the job's machines, with that machine's `--dir`. It lists the files of all ranks on the shared file
system. Files on a machine's own disk are listed only on the machine where their ranks are now, so run one archiver
on each. If you remove such a file and the ranks are restored before the next commit, the file comes back from the snapshot with the
same contents, and is listed again. That does not happen in a working directory that several nodes share, unless you have removed a whole
directory of such files.

After exit code 0 the list is kept in `--dir`, on each machine that ran ranks at the end. If the power is cut just then, the next command makes it. Under `srun`, name a `--dir` of your own,
because cutline removes the one that it chose itself.
