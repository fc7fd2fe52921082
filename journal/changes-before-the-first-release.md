# Changes from 493d1ef to the release 4b149fb3

Later ones are in the [changelog](../CHANGELOG.md).

Each row is a fix that changed something which a user can notice, and says what the fix cost. The bug's page in the
[journal](README.md#bugs) has the rest. The rows are roughly in the order of the fixes, and a later one can amend an earlier one of the same bug.

## Formats
Nothing that 493d1ef has saved can be resumed by this code, and nodes of the two cannot meet. Finish a job with the cutline that began it.

| | At 493d1ef | Now |
|---|---|---|
| The protocol between nodes | 4 | 5 |
| The ledger's record | 2 | 3 |
| A rank's image | 3 | 4 |
| The list of files in a piece | 1 | 2 |

## Measured costs
493d1ef and the code with most of the first batch of fixes, which went up to B154, took turns three times on a quiet machine with 32 cores. The figures are medians, with the range.
The first four are from `cutline bench messages --repeats 1`, as ratios to stock Open MPI; they wander a great deal. The rest are
microseconds a call, from one rank with `--interval off` on 3,000 files of 4 KiB on ext4.
[files.md](../docs/reference/files.md#costs) has the current costs of file calls. Where a row below counts calls or requests, that is from reading the code.

| | 493d1ef | With the first batch |
|---|---|---|
| Latency of 8 bytes, shared memory | 1.08 (0.98-1.26) | **3.56** (1.70-3.87) |
| Rate of small messages, shared memory | 0.53 (0.43-0.70) | **0.27** (0.24-0.58) |
| Latency of 8 bytes, TCP | 1.12 (0.98-1.29) | 0.99 (0.81-1.08) |
| Rate of small messages, TCP | 8.5 (6.3-8.7) | 7.7 (7.5-7.8) |
| Create, write and close a file | 149 (147-150) | 171 (171-187) |
| Open, read and close an input for the first time | 31 (27-42) | 84 (80-123) |
| `stat` of a file | 1.9 (1.8-1.9) | 4.2 (3.9-4.3) |
| `stat` of a name that is absent | 7.0 (6.9-7.2) | 27 (26-28) |

493d1ef and the code with the third batch, which has the fix for the pause (B95), took turns three times in the same way, with
`cutline bench pause commit recovery memory cost overhead --repeats 1`: four ranks of 256 MB on two nodes.

| | 493d1ef | With the third batch |
|---|---|---|
| Pause of the worst rank, ms (the worst of six snapshots) | 106 | 13 |
| Start of a snapshot to its commit, s | 0.83 (0.81-0.90) | **5.7** (5.5-19.3) |
| The same with no core to spare, s | 2.2 (2.0-2.4) | **6.8** (6.7-6.8) |
| Extra memory at the peak, % of the state | 41 (39-42) | **103** (103-471) |
| Compute lost to a snapshot with no core to spare, s | 1.1 (1.0-1.3) | **1.5** (1.2-1.8) |
| Silent death to full speed, s | 5.0 (4.9-5.3) | 4.9 (4.9-5.0) |
| Steady overhead of the traffic example, % | -5.9 (-6.0 to -5.4) | -5.8 (-6.2 to -5.0) |

The 19.3 s and the 471% are of the first run, on a virtual machine that had just started. They were not traced; there a rank touches
free memory for a while before its cut, as [B95](bugs/bug-095-pause-of-large-ranks.md) describes.

## Changes

| Bug | What changed | What it costs |
|---|---|---|
| B1, B2, B3 | The journal keeps each file that is made again after a loss. One that a script takes comes back: under its name if it is unfinished, and otherwise as `NAME.made-again-N`. Each restore lists those files. The notes count closes, and the format of a block's files is 2. | Each such file is copied once, and the copy takes room for an hour. Beside an archiver that does not use `--settled`, every loss leaves `.made-again-N` files to delete. `gzip` needs `-f` for a file that is not finished again. |
| B4 | A restore stops with 65 if a script has removed a directory that the job was filling, and that had files at the snapshot. | Also where the script's second run would have done no harm, as with `rsync` and `rm -r`. Make the directory and run again. |
| B5 | The example archiver takes a file only once the model has begun a later one, or the job has ended with 0. It never overwrites, and ends with 1 if a name is taken. | Files stay on the scratch disk for one or two more of their series, and each is read twice. |
| B6 | A process looks through all epochs before it takes another's file for new. | A listing of the journal for each such file. |
| B7 | An append is one system call, however long. Other long transfers take their whole range first. | A snapshot waits for a long append. |
| B9 | Files on an overlay are known by their handles. A file system whose files have no lasting identity is refused. | No writing to an overlay before Linux 6.6, nor to ext4, XFS or F2FS where `name_to_handle_at` is forbidden. |
| B9 | On FUSE, a file that the job has made and deleted is pinned too. | Its room is freed only at the next commit. |
| B11 | The job's listings leave out the journal, `--dir` and the archive, and changing them fails with `EACCES` | One more system call for each file that is opened for writing |
| B12 | A process is shown an unchanged `ctime` when only our hard links have changed | One that holds a file open does not see another process rename it in its `ctime` |
| B17 | cutline starts before the constructors of all other libraries, whose calls are now journalled, and refused where the program's would be. | A library that is linked with `-z initfirst` is refused. |
| B18 | What a rollback cuts off a log without being sure that it is the job's goes to `nodes/NODE/set-aside/` in `--dir`. | On a file server, a warning and a small file after some ordinary losses. |
| B19 | A `SIGABRT` from a timer or another process waits for cutline's code to return. A handler for a fault or `abort` that interrupts that code is refused when it changes a file. | A program that crashes inside a file call or an MPI call, and whose handler writes a report to a file, ends with 2 in place of its signal's code. |
| B20 | The list of settled files is synced, and every node waits for the hosts to make theirs. | If a host dies just as the job ends, the others wait for ten seconds instead of two. |
| B21 | Ranks note their opens, failed looks and listings in the journal, and redone work gets the same answers or stops with 65. `--settled` leaves out files that would be read again. | The first open of a file after a snapshot copies or hashes it, and up to 72 opens wait for a sync. A repeated open or failed look costs one small write. Redone work polls for a file as often as the lost work did. |
| B22 | Every file that a rank is reading at a snapshot is pinned and compared, also the job's own finished output. A file that is replaced during a restore makes it begin again. The record of inputs in a piece has a new format. | `gzip` needs `-f` for an output that was open for reading at the last snapshot. Old snapshots cannot be resumed. |
| B24 | A machine that is started after a job has ended with 0 no longer returns that code, except with `--once`. With `--etcd` it founds the next job, which then needs a majority of the machines to start. | A spare that is started after the end waits, until `--wait` ends that with 69. |
| B25 | A run claims its archive (`claim-N/`) before any rank starts, and outwaits the last owner. `--fresh` on one machine or by ssh is refused with 65 while another run uses the archive. | 8 s more to resume after a killed allocation; up to 10 s for such a `--fresh`. |
| B26 | A node joins only a job in its own shared working directory, and discards its job only for a successor. The record has format 3. | Jobs of format 2 cannot be resumed. On own disks, a machine that missed a `--fresh` may need `--fresh` itself. |
| B27 | An error in reading `--dir` or the archive is no longer taken for an absent file. | A machine whose record stays unreadable stops with 69, and does not join as a blank one. |
| B28 | `--from N` is obeyed or refused, and gives up the newer commits only once N is whole. A machine whose `--from` a running job has not obeyed stops with 2. | Snapshot N is read once more before the start. |
| B29 | A `--dir` in memory is refused with 2, unless `--allow-memory-store` is given; `status` then says so. Under Slurm and ssh, `/var/tmp` takes the place of a `$TMPDIR` in memory. | Diskless machines need the option. |
| B30 | A new command stops with 2 if a shared library or a Python module outside the system's directories has changed. | After a site has updated an MPI under `/opt`, a resume needs `--resume`. One `stat` for each such file in each snapshot. |
| B31 | Each command spools its standard input from the beginning, and a restore compares it with what rank 0 had read. | A pipe that had not been read to its end has to be given again. A restore waits up to 20 s for a silent one. |
| B32 | A resumed command prints the earlier lines again if its standard output or error is a file that is too small to hold them. The printer's answer to a batch now says where each stream goes on (wire version 5). | A resume into a new file repeats what the old file has. |
| B33 | Output to a regular file is synced before it counts as printed. A failed sync gives exit code 65. | One `fdatasync` for each batch of lines. The ranks do not wait for it. |
| B34 | Under `job.sbatch` the nodes write to the job's output files themselves, and requeue the job if the script has died. | About a second at the end of each segment, and a write to one small file each second. |
| B35 | `job.sbatch` syncs the node's file systems after each `BEFORE` and `AFTER`. | The time of that sync. |
| B36 | `job.sbatch` requeues when the time limit falls into a hook. Submitted again, it goes on with its chain, or stops with 2 if the chain has finished or was submitted otherwise. `BEFORE` and `AFTER` are no longer in the programs' environment. | To run a finished chain again, its directory must be removed. |
| B37 | An ssh host keeps a finished job's record until the command has stored it. | A small directory may stay on a host after a broken line. |
| B38 | A block that has left files on a machine's own disk starts only there, unless `--start-anywhere` is given. Each run leaves the attribute `user.cutline.last-run` on its own directories. The record and the status have new fields. | Such a run waits for a machine that is down, also after a loss before its first commit. |
| B39 | A spare's copies are compared by whole hashes, and so are the names in its directories. A file that nothing is known about stops the run with 65. | Own directories are hashed once on every machine, with a fifth of a core. A snapshot waits up to 5 s for that. |
| B39 | A block's first start waits for the hashes of its machine's own directories. | Up to 5 s. |
| B40 | A job on one machine with no archive keeps a hidden `.cutline-JOB.mark` in its working directory until it ends. A `--dir` that is behind it stops with 65. | One small synced write for each write of the ledger. |
| B41 | A batch system's SIGTERM or SIGUSR1 is blocked while a child starts, and kept from `sigwait` and `signalfd`. A program that reads it from a blocking `signalfd` is restored. | `sigwait` gets these signals from outside the job a second late. With a blocking `signalfd`, a suspension loses the work since the last commit. |
| B42 | A job that has failed or called `MPI_Abort` waits for the reader of its output until a signal comes. After `MPI_Abort` with 0 the file systems are synced, and lines that could not be printed give 65. | A reader that never reads holds the command, as it would hold `mpirun`. |
| B43 | `snapshot`, `suspend` and `drain` ask the ledger which snapshot was the last. | One read of the ledger. |
| B44 | `--replicas 3` with the group's own etcd is refused on fewer than five machines. One machine with one spare, and a Slurm step with no archive, are warned of. Such a step, if suspended, is resumed by the next of its Slurm job on the same nodes. | Small groups with three copies need more spares, or `--etcd`. |
| B45 | A message of up to 64 KiB that cannot leave at once is copied before `MPI_Isend` returns. | One allocation and one copy for such a message. |
| B46, B52 | Images have format 4. Pages that are gone with their file give `SIGBUS` after a restore. Restored ranks share their libraries and mapped tables. A job whose restore would not fit is refused with 2 at its first snapshot. | Older snapshots need the cutline that saved them. A restore compares each mapped file with the image. |
| B47 | Memory on explicit huge pages is refused with 2 at the first snapshot. | Such a job has to use ordinary or transparent huge pages. |
| B49 | On Open MPI, completing a send excludes restarting and freeing it. Debug builds of version 5, and later versions, are refused. | A few indirect calls for each send with a request, and among threads a lock, twice. |
| B50 | On Open MPI 4, a long fetching accumulate with a derived target type is made in parts, or refused if its elements have gaps. | Two datatypes are made for each 4 KiB of it. |
| B53 | `MPI_Bsend_init` works on Open MPI 4 and 5. | A look-up for each start. |
| B54 | On Open MPI, unreceived messages are dropped with their communicator. | A poll for each communicator that is made or freed. |
| B54 | Each message carries a Lamport clock, in 48 spare bits of its header. | Two comparisons for each message. No poll for a communicator any more. |
| B49 | On Open MPI under `MPI_THREAD_MULTIPLE`, completing a receive excludes freeing it. | The lock, twice, for each receive with a request. |
| B147 | Open MPI's long copy within a rank from rows with a halo is right. | It then differs from a plain run's, which is wrong. |
| B840 | On Open MPI, a rank's own displacement unit is filled in when a window is made. | Some hundred system calls for each window. |
| B841 | Open MPI 4 has one receive posted for a window, and not four. | A fragment that comes while another is handled is copied once more. |
| B905 | On Open MPI 4, an accumulate whose target type takes over 8,000 bytes to describe is made in parts. | Two datatypes are made for each 256 blocks or 4 KiB of it. |
| B843 | On Open MPI 4, an accumulate of `MPI_DOUBLE_INT` or its like is made pair by pair. One of `MPI_SHORT_INT` is refused. This amends B50. | Two datatypes and one call for each pair. A few calls with `MPI_SHORT_INT` that happened to work are refused too. |
| B845 | On Open MPI, a call that fails for want of a shared file pointer ends the job with 2. | Also in a program that would have handled the error. |
| B941 | So it does for a file that is open for writing, and in `MPI_File_get_position_shared`. | On Open MPI that call is made twice. |
| B906, B940 | On MPICH, over 16,000 bytes of structures or of pairs such as `MPI_DOUBLE_INT` are received as bytes, in a put, a get, a fetching accumulate or a partitioned message. | One more call within each of those, and a look at the datatype of a long one. For structures, a new datatype each time: a put of a million as one datatype takes about twice as long as by count, and 30 MB more. The padding within a `long double` of theirs is copied too. Where the MPI has no large counts or no `MPI_Precv_init`, mpi4py's use of either now ends the job with 2, and not with an exception. |
| B842 | MPICH packs a datatype of one block with gaps at its ends, as it does any other with gaps. | One more copy at each end. |
| B56, B57 | Open MPI's `han` is off. `MPI_Win_sync` polls first, and on MPICH so do the other calls of B57. | One poll for each. |
| B41 | A rank that has a child without our library at a batch system's notice, or had one in the second before, goes back to its last commit. | The suspension loses the work since then. Waiting for such a child that has died of SIGTERM or SIGUSR1 takes a second longer. |
| B92 | A lasting child is judged by two of three signs. Arrays that together exceed the machine's memory are saved, and a rank that can never be cloned is refused with 2. | A first child that is busy for two minutes beside a busy rank now stops the job. |
| B93 | `--stall-timeout` and the event `job_stalled` name a deadlock. A commit's figures have one more field. | One store for each poll of a long wait. |
| B97 | A rank moves only to a processor that gives the same results for approximate instructions. | A cluster whose generations differ in that needs a spare of each. |
| B57 | On Open MPI, flushing or unlocking a window polls first, and so do `MPI_Rget` and `MPI_Rget_accumulate`. | One poll for each. |
| B58 | On Open MPI, a buffered send waits up to 10 s for room. | `MPI_ERR_BUFFER` comes that much later. |
| B23 | `--wdir` is part of a job's identity, with where its links lead, and so is each machine's working directory on own disks. | A command that differs in these stops with 2. |
| B60, B146 | The programs that a restored rank starts know it by its old id, and it keeps that id across `exec`. | They have `CUTLINE_RANK_IDS` in their environment. |
| B61 | A taken `cutline-JOB` in `$TMPDIR` gives way to a name with a random part. A machine on which the ranks' link in `/tmp` is taken is left out. | The job waits if that is so on every machine. |
| B62 | `job.sbatch` uses only a private directory of its user's, and takes another name if the usual one is not that. | Nothing. |
| B63, B65 | Undo records hold each file's owner, and each directory's mode, owner and group. A rollback restores owner and group where it may. | A journal of an earlier build is refused as damaged. A colleague's file may come back with a narrower mode. |
| B64 | A key that belongs to another user, or that their link leads to, is refused. | Name the link's target. |
| B65 | A restore stops with 65 if another user's directory has taken the place of the job's, or if their link lies on the way to an open file. | One more system call for each open file in the pause. |
| B66 | A journal's directory is checked at every write. | Five more system calls for each record. |
| B67 | Entries in a site's etcd are encrypted and authenticated under the job's key. | A key that an older cutline has used in that etcd has to be replaced. |
| B68 | Every command refuses another user's `--dir`. `doctor` makes its trial outside a directory that others can write to. | Root has to run `status` and the like as the job's user. |
| B69 | Files that travel keep owner, group and access control lists, and so do the directories above them. | The list of files in a piece is version 2, and earlier snapshots are refused. |
| B70 | Datagrams carry their time of sending. A taken folder on a host gives way to another name. The metrics server takes 64 callers, and one request from each. | A waiting node whose clock is ahead may miss the word that the job has stopped. Datagrams of earlier builds are ignored. |
| B71 | A file that the job has changed since the cut is not checked as an open input. | A look into the journal for each open input and snapshot. |
| B73 | A rank, an image writer or a disk that hangs is named, and fails after `--rank-timeout`. Nodes speak version 5. | A thread on each node reads `/proc` once a second. A rank that is stopped on purpose for over a minute is killed. |
| B74 | The second death of a rank with no commit in between moves its block to a spare. A machine that does not see the undo journal is left out. | A journal that is really gone is reported only after every spare has looked for it. |
| B75 | A command that cannot write its answer to standard output returns 69, where it used to abort. | Nothing. |
| B76 | `job.sbatch` requeues after a lost or hung node, and returns a program's own 75. | A wait in the queue, where a chain used to end. |
| B77 | On a cluster SIGTERM suspends the job only if most machines get it within 5 s. Otherwise those that got it leave, with 69. | To suspend from one machine now takes SIGUSR1 or `cutline suspend`. |
| B78 | A suspension that can get no snapshot for a minute ends on the last commit. | The work since that commit, where waiting longer might have saved it. |
| B82 | A full or read-only `--dir` gives exit code 69 instead of 2. A node whose disk goes read-only gives its ranks away. | Nothing. |
| B83 | An unknown `ioctl` on a file gets `ENOTTY`. A connection that a snapshot meets costs that snapshot. Both used to end the run with 2. | A connection that is opened late and stays leaves the run without new commits, with a warning for each snapshot. |
| B84 | Large open inputs are hashed whole, so they may be touched and appended to. | Each block reads such a file once more, up to its share of 16 GiB. |
| B85 | The handshake that replaces a link between ranks is padded, so a path that drops large packets counts as cut. | 10 kB each way for such a handshake. |
| B86 | Events and warnings queue while their file or pipe is blocked. | What is still unwritten 30 s after the end is lost. |
| B91 | A rank that reads more than 1 GiB from a pipe stops the run with 2, where it used to wait. `< file` has no limit. | Nothing. |
| B92 | A job that a lasting child keeps from its first commit for twice `--rank-timeout` stops with 2. | To run it unprotected takes `--interval off`. |
| B152 | In a sticky directory, the note of the last run is a file for each user. | Users cannot continue each other's chains there with that note's protection. |
| B94 | The lists of outputs are folded when they have doubled. | That snapshot looks at each listed file. A file that is moved away and back may drop off the list. |
| B97 | A rank moves only to a processor of the same maker. | A mixed cluster needs a spare of each make. |
| B79 | The command reaches its transcripts in the archive through a thread, or with local nodes a process (`cutline aide`). A block whose store is locked gets another, `block-N.2`. | Not measured: a few messages between threads for each batch of lines. A block's pieces are copied whole to the second store. |
| B80 | A full archive notes the job's end as a file's name, `unnoted_end-...`. The coordinator waits up to `--rank-timeout` for its last note. | A hung archive delays the end by that much. |
| B89, B119, B122 | A ledger whose machines are gone is given up for one on the archive. An etcd supervisor's card has three more fields, and its directory a file `given-up`. A status names its allocation. | A machine without a coordinator reads the archive's note every 2 s. |
| B420 | A command that is started in the same process group as the last counts as the next of a script, however late. | None known. |
| B421 | A restore waits for a file system that answers with errors, up to `--rank-timeout`. | A machine whose own mount has gone bad is replaced up to two minutes later. |
| B98 | A new command also stops with 2 for a file that appeared during the run, for a large one that has kept its size and time, and for a `PATH` that leads to another program. | A large input that has no hash and has been copied needs `--resume`. |
| B99 | With `--etcd`, `--fresh` asks there whether the job is running before it replaces it. | Two small reads a second for the coordinator, and four more keys. |
| B106, B107 | The journal notes the mounts of each incarnation, and a power cut of any local disk counts. | Within two minutes of one, an outsider's edit that does not lengthen a file of the job is rolled back. |
| B113 | On Linux before 5.11, code that makes system calls without the C library is refused, unless it is excluded. A job that began on a newer kernel is not restored on such a one. | Go programs and a few libraries need `--exclude` there, and each process is searched as it starts. |
| B116 | A rank that is denied access while it journals a change tries again for 5 s. | A true refusal comes that much later. |
| B11 | A job that opens one of cutline's names in its working directory for writing, as with `--dir .`, ends with 2. It used to get `EACCES`. | Give `--dir` a directory of its own. |
| B61 | A resolved path of a temporary file leads to where the file is after a restore. A piece lists the earlier places. | Starting a program by such a path stops the job with 65. |
| B65 | An output that was open at the snapshot is watched after a rollback, also if the lost work had not written to it. | It has one more link until it is closed. |
| B66 | A block goes on only from a journal that bears the mark of this restore's rollback. | A few more system calls for each block in a restore. |
| B68 | `bench` builds its programs in `$TMPDIR` or the home directory if others can write to `--dir`. | Nothing. |
| B81 | The lists of outputs and of originals are followed by zeros, so that a commit needs no new block. | 64 KiB and twice the list's size, for each block and list. |
| B83 | Any scratch file on a machine's own disk is allowed, and costs the snapshots that meet it. | A result that is written there is refused at a snapshot, up to ten minutes later, or at the end, and no longer at the call. |
| B154 | A directory that was not empty when the job took it for its journal loses only a journal's own names. | The rest stays, with a warning. |
| B21 | Looks that find a file are noted and replayed, and directories are hidden as files are. More opens wait for their note to be synced. A task farm that shares out a changed input differently stops with 65. | A `stat` below the working directory makes four more calls. Syncs take up to 2% of a rank's time. The first 64 bytes of each message go into a checksum. |
| B31, B39 | Until the first commit, the record has checksums of each block's own directories and of standard input. A spare that differs is left out once the ranks use the difference. | One more write of the ledger at the start on a cluster, and up to 200 KB in the record until the first commit. Each snapshot hashes up to 16 MiB of unread input. |
| B471 | Every process notes that it replaces a file, and not only one that has read it. | One more sync for each name that it replaces between two snapshots, and two looks into the journal for each new file. |
| B472 | A commit marks the paths of lost work that the job has itself made or removed since. | A `stat` at each snapshot for each path that is still due. |
| B98 | A new command stops with 2 for another `SCRATCH`, and for an input without a hash whose time of change has moved. | A `chown` of such an input, or another job's pin that has come and gone, needs `--resume`. |
| B38, B39 | A block that ends on a spare leaves `.cutline.left-behind.*` there if its first machine had other files, and a later run that uses one stops with 65. A moved rank that misses a file in a local directory that was never listed stops too. | A false stop where the first machine lacked that file as well. `--start-anywhere`, `--local` or `--exclude` goes on. |
| B121 | The read of a delivery under a name that the job has emptied is synced, and so is a note before the job makes a file where it has read an input. | One more sync for each, and the read of a new file under such a name looks through that epoch's notes. |
| B311 | A rank that has a child, and is not asking for messages, puts its cut off for up to 30 s instead of one. | Such a snapshot stays open for longer. |
| B13 | Each change of a file is made under a timer for the lease's end. The agent stops a rollback that has outlasted its lease with a seccomp filter. | Two more system calls for each change, about 1.4 µs. If the lease lapses for over 2 s within one step of a rollback, the restore begins again; without seccomp, that node ends. |
| B101 | The notes say where each process writes. A rollback keeps what it takes out elsewhere in `--dir`, and warns. | One more small write for a file's first 32 new ranges in an epoch. After a power cut or the loss of an NFS client, the job's own last bytes may be kept too. |
| B460 | Redone work that finds an empty file which nobody has noted as the job's judges it again for ten seconds. | If it is somebody else's, the stop comes that much later. |
| B461 | A call that moves a file's time of modification renews the time in the notes. | One `statx` for each change of attributes. |
| B102 | The journal has a directory for each process's notes, in `noted.*`. Before the first commit, a machine without extended attributes is left out if it has files from the job's time and no journal. | One `mkdir` for each writing process in each epoch. Copy inputs to such a replacement with `cp -p`. |
| B115 | In `__pycache__`, only what Python and Numba compile is excluded. | Other files there need a journal, or `--exclude`, like any others. |
| B312 | `fallocate` that may lengthen a file is no append. | Until the next commit, such a file is not treated as a log that others may share. |
| B23, B26 | The record keeps what the paths of the job's first machines have in common. A machine with an empty `--dir` whose path ends otherwise stops with 2. | A job that moves to another path on all its own disks needs `--start-anywhere`. |
| B24 | A machine that has missed a whole segment of its loop returns 69 for it. | With `set -e`, its loop ends there, and the job has one spare fewer. |
| B25 | A run with an archive shows in its journal that it is alive, and learns there that it has been replaced. | A few calls on the job's file system every 3 s, for the coordinator. |
| B26 | A group's call does not recruit a node that has other seeds. | A replacement with another `--join` must name a live machine. |
| B28 | `--from N` reads N's undo records first. | One more reading of them on each machine. |
| B29 | zram, RAM disks and an overlay on tmpfs count as memory. | Such a `--dir` needs `--allow-memory-store`. |
| B32, B33 | Earlier lines are printed again into a log that a pipeline has emptied, and `tee`'s files are synced. | Up to a second and one `fdatasync` for each batch behind `tee`. The ranks do not wait. |
| B40 | A copy of the `--dir` of a job that was not suspended is refused with 65, and the marks are kept with any ledger. | Two small synced writes every 10 s. To move such a `--dir` to another disk, remove the mark. |
| B44 | A Slurm step on several nodes with a time limit and no `--archive` is refused with 2. Without a limit, a killed one is resumed on the same nodes. | Such jobs need `--archive`. Each node of a step with no archive asks `squeue` once. |
| B99 | Only one of a ledger's two members can go on alone, by a link in the job's journal. | Going on alone waits for that file system. |
| B313 | A mark of a watched file says whether the job has renamed a directory above it. | There, a file that is removed between the job's `open` and its first write is not put back. |
| B1 | A file that another program reads while it is made again gets a spare copy, `NAME.made-again-N`, on a machine's own disk. | A viewer causes one too. The job's reads do not move that file's time of access. After a restore, each `open` for reading takes one more system call. |
| B2 | The watch follows a file that the job renames and goes on writing. | One more note for such a file. |
| B3 | An edit in place of a file that is being made again costs a restore, or stops the run with 65 if the journal has no copy of its start. | So does a `touch`. A rollback copies each small file that it has cut back. |
| B123 | A rollback pins each file before it changes any, and tries again if one is taken meanwhile. | One more link for each file. |
| B124 | After a power cut, the restore names every file that the lost work had begun or changed. | A longer warning. |
| B480 | A file that is being made again is checked for edits in place by its time only on a local disk, NFS, Lustre and GPFS. | Elsewhere, as on FUSE, such an edit is noticed only by the size of a file with one writer. |
| B440 | A packed block that uses the name of its neighbour's scratch file, outside the directories that travel, stops the run with 65. | Also if they used it in turn. Packed ranks always list the paths that they use. |
| B441 | Renaming or linking to one of cutline's names in the working directory, or making a directory there, ends the run with 2. | Give `--dir` a directory of its own. |
| B450, B452 | The printer notes beside the transcripts which processes write the logs behind its pipe, and how long a file's heading was. | A few small files for each command. |
| B13 | No file is changed without a timer for the lease's end. | One more system call for each change. With `ulimit -i` used up a thread waits, and after a minute the run stops. A limit below the number of ranks and nodes on a machine is refused. |
| B100 | On NFS a rank asks the server about a directory before it changes a name there, and files are deleted through `incarnation.N/gate` in the journal. | One more request for each change of a name, and three more for a delete. |
| B100 | On NFS, SMB and FUSE, a file with several names that was open for writing gets a new inode under all of them. | A copy of the file, and a search of up to 20,000 entries, in the restore. |
| B600 | A snapshot notes the names in unlisted local directories where the ranks have missed one. | Up to 80 kB in each piece. |
| B498 | The watch on a file also ends when the job has closed it 17 times more than the lost work had, or 1,025 times after a power cut. A mark has its counts in a link of their own. | A script that takes such a file later on is not guarded against, as in a plain run. |
| B7 | A write to a local disk is made in one call, however long. One that races another rank's for the same bytes at a cut gives the snapshot up. | A snapshot waits for a long write. |
| B102 | A journal on an ext4 without a journal of its own has a mark, `unsynced.*`. After a commit too, a machine without extended attributes and without a journal is left out if it has both old and new files. | On such an ext4, a power cut, or a reboot after the job was killed, stops the resume with 65. A few syncs at the start and at a suspension. |
| B139 | The last 32 directories that a rank has looked at keep their inode numbers across a restore. | Up to 32 calls of `stat` before each cut. |
| B138 | The same bytes a second time, under a name for which lost work was waiting, stop the run with 65 if a script has taken a file from that work. | Also if the script meant them. The rollback looks at each file that the lost work had made. |
| B21 | Looks away from the inputs are noted and replayed, in directories in which a rank waits for nothing. | A write to the journal for up to five looks at each path. |
| B21 | Between snapshots, a look or a listing waits for its note to be synced, within an allowance. | Up to 2% of a rank's time and 25 ms in one go for new looks, and as much again for repeated ones. |
| B39 | Before the first commit, the ledger has checksums of the directories on own disks from which the ranks read. A spare is left out for a file there that differs or is not known. | A few writes to the ledger, and up to 8,192 more checksums in it. A loss before a directory's first use can stop a run whose copies are true, as after a commit. |
| B31 | A spare with no standard input is left out if rank 0 reads it, and the first machine's was still open. | Also if nothing would have come. |
| B98, B84, B473 | Inputs beyond a block's allowance are hashed by one node. Until then a `chmod` counts as a change. | The job reads each of its inputs once more, with a fifth of one thread's time. |
| B32, B33, B34 | An `srun` on the printer's machine is followed to its file. One that is lost is bypassed. | A living `srun` elsewhere complains once for each loss. After its death the log has the earlier lines twice. |
| B641 | A snapshot is given up if an open input has been replaced or removed between its cut and its pin. | It is taken again. |
| B80 | A full archive notes the end by renaming its last note. The note with each own directory names its job, which is then not started again (65). | After such an end, the next segment needs a machine of the last, or `--start-anywhere`. |
| B490 | At exit code 0 a spare cleans any own disk that no block used in the last incarnation. | Spares that share such a disk take turns, for up to a minute. |
| B114 | A journal on an own disk logs new names. A copy of it gets its block's files from the snapshot, and moves what it has no record of into `--dir`. | One more write for each new name. A copied directory is treated as a spare's. |
| B40 | On one machine with no archive, ranks name their latest undo record in an attribute of the mark. | One more system call for each change that makes a record. |
| B23 | An archive is not resumed beside the own directory that has its journal. | `--start-anywhere`, if it is the same job. |
| B28 | `--from N` rehearses the rollback first. | Each machine looks at the files once more. |
| B38 | A listing that lacks a file which an earlier segment has left on a lost machine stops the run with 65. | Copy the file, or use `--start-anywhere`. |
| B44, B453 | A Slurm step with no archive keeps a link `~/.config/cutline/step-*` until its job has ended. | One that is never resumed leaves it behind. |
| B491 | A machine that thaws after its group has resumed from the archive starts its command anew, and joins. | None. |
| B101, B3 | After a pause, a process checks whether somebody else has written to a file that it has open on a local disk. The notes have a new kind for that. | A reading of the clock and a lock for each write, and an `fstat` after each pause. An edit or a `touch` of an open or renamed file that is being made again now costs a restore, or a stop, as that of a closed one did. |
| B18 | After an append to a log on a file server, a process may sync the log and its notes, so that a colleague's next line survives a rollback. | Up to three more requests for a line: for about five lines at once and then one in two seconds, within 1% of the process's time, and for at least one line between two snapshots. |
| B1, B541 | On a file server or with `noatime`, the files that are still watched at the job's end are copied into `--dir`. A finished file that has been edited comes back as `NAME.made-again-N`. | After a loss in its last hour, the job's end waits for up to 4 GiB of copies, which stay, with a warning. |
| B12 | On a local disk the journal notes each file's time of change from before its pins, in `times/`, and all of the job's processes are shown that. | About ten system calls for each pin that comes or goes, a `readlink` for a `stat` of some files, and an inode for each pinned file until the job deletes it or ends. |
| B649 | A rollback records a hash of both ends of each log that it restores, so that the next one can tell a colleague's lines from an edit. | Two reads and a record for each log, and after a power cut for each file whose notes are lost. |
| B65 | A file that is open only for writing at a cut counts as an output, also before the first write. | It has one more link until it is closed, and a rollback gives it its name back. If it is emptied from outside, and then the lost work writes to it or the power is cut, the job stops with 65 (B710). |
| B61 | A symbolic link to where `$TMPDIR` leads is written by way of the link in `/tmp`. The job reads it as it has made it. | Programs outside the job see the other spelling. |
| B113 | On Linux before 5.11, generated code that makes system calls is refused with 2, unless the program is excluded. | There, memory that is both writable and executable is searched before each cut. |
| B56 | A window's buffer is given back to Open MPI. | About a hundred system calls for each `MPI_Win_free`. |
| B52 | Restored ranks share their libraries under `ulimit -f` too. An image says where each stretch of a file ends. | None. |
| B92 | A child that any thread waits for, or whose file an idle rank looks for, does not have the job refused. | If it stays for ever, such a job gets warnings only. |
| B93 | A loop of `MPI_Test` with no work in between counts as waiting, and so does a rank all of whose threads wait in MPI. | Ranks that all nap and test while they wait for something outside the job are reported as stalled. |
| B81 | A rank that deletes or empties a file larger than the room left on its disk asks for a snapshot, but not under `--interval off` (B712). | It waits for that commit. |
| B95 | A rank of 128 MB or more gets a reserve of memory before each cut, is copied into it at once, and is saved at 48 MB/s while cores are short. A suspension does not wait for a reserve or for that limit. | Its whole size again in memory at each snapshot, also if it changes little. At 8 x 2 GB on eight cores a commit takes 48 s, against 40; at 8 x 256 MB, 6.3 s against 3.7, and with cores to spare 5.5 s against 2.1. On memory that a virtual machine's host has yet to supply, the cut comes up to 70 s later at 2 GB (95 s at most), and 15 s at 256 MB. |
| B95 | `pause_ms_max` also counts file calls, fences and repeated cuts, so it may be larger. Desired states and a rank's messages have new fields. | Four readings of the clock for each journalled file call while a snapshot is open. |
| B700 | `--resume` no longer reads on in a file that has replaced an open input which has no pin. It stops with 2. | Put the old version back, or name the file with `--exclude`. |
| B690, B771 | A write that has raced a cut looks whether the file has been copied for the journal meanwhile. | If so, its bytes are saved and synced before the cut. A write of over 4 MiB gives the snapshot up. |
| B670 | A name without which a rank goes on making new files is not watched for a second answer. | B138 goes unnoticed in a model that makes new files while it waits. |
| B672 | A block that has lost its machine before the first commit hashes each directory on the spare's own disks that it reads from, and remembers the true copies. | Those directories are read once more. |
| B806 | Only the version that the ranks have read can show that a spare's copy is true. | One that is replaced within 250 ms of the read stops the run, as one that is removed does. |
| B648 | The record says when the job was last resumed. A machine that was away while its own notice suspended the job leaves with 75. | It has to be started again, like the others. |
| B680 | A Slurm step with no archive resumes only a step of the same task of a job array. | An array that is meant as a chain needs `--archive`. |
| B682 | In a copied own directory, a file of the job's that has changed since it stopped goes to `set-aside`. | Room in `--dir`. |
| B646 | After a read of the store has failed for good, a copy or a snapshot borrows no more chunks that need reading. | That piece takes the room of a whole one. |
| B640 | A command that starts from the archive's note does not believe "another `cutline run` has taken over" from the run of that note, or an earlier one. | None. |
| B642 | The warnings name the copies of logs first, count the other copies with their directory, and name every spare copy. This changes no file: the lines still leave the log (B18, open). | Up to twenty more lines, and one for each spare copy. |
| B643 | Before redone work stops at a file that was edited under an open descriptor, it asks whether the job has written it. | One reading of all ranks' notes for each such file. This watch no longer sees an outsider's edit of a file that the job has written since its last commit. |
| B644 | The note that the job is about to fill a name has the directory's identity. | The path is resolved and its directory opened at each such call, and not only at the first. One more sync if the path has come to lead into another directory. |
| B645 | A file counts as a waiting delivery only in the very directory in which its name was emptied. | One more look in the rollback for each such file. A delivery is not recognised by this check if a script has replaced its whole directory. |
| B671 | The directories in which lost work has kept looking for something are collected once. | Their paths are kept in the rank's memory. |
| B673 | A pipe is taken for `srun`'s only if no other program of the user's reads it. | Under Slurm, the printer goes through the descriptors of the user's processes in `/proc` after each loss. |
| B681 | Every node of a Slurm step that has nothing to resume takes the name in the step's link, and first renames a directory of that name. | The renamed directory is kept, with its snapshots, and takes room on that node. |
| B692 | An append's own wait for the file server does not count against its being vouched for. | On a slow server, one more line than the allowance of 1% would pay for can wait for up to three requests. |
| B693 | The lock of an own disk is released before it is closed. | One system call. |
| B720 | The reserve lies at one of four fixed places, 1 to 4 TiB above the restorer's addresses. | A program that has mapped all four gets no reserve, and so a longer pause. |
| B721 | The limit on the rate of reading an image ends after as many bytes as the reserve held. | The rest of such an image is saved at full speed, which takes more of a busy core. |
| B8 | No append goes ahead before the last one is noted. | On a full disk, appends wait a few lines sooner. |
| B14 | Each snapshot renews the times of the journal's lasting files. | Seven system calls for each journal, block and snapshot. |
| B87 | The agent's pools keep their threads. | As many idle threads as were ever busy at once. |
| B88 | A rank's signal to its process group reaches only that rank and what it has started. | Such a call reads `/proc`. |
| B110 | A snapshot leaves out inputs that the job had moved away at the cut. | One `stat` for each directory with inputs, in each snapshot. |
| B117 | The command waits for a node that is removing the journals. | A node that freezes just then holds the exit up for a minute. |
| B118 | A command that finds its job finished makes the list of settled files and removes the journals, if the last one had not. | On a cluster it waits up to ten seconds for the other machines. |
| B130 | A new file that the job has found empty counts as the job's. | If an outsider had made it, and the job has written to it, a rollback deletes it and no longer sets it aside. |
| B135 | Redone work compares a locked file through the descriptor that the journal keeps. | Another thread's first lock on a file waits for a comparison. |
| B136 | Under a name that the job moves, redone work reads a file that the job has moved there as it is. | That file is not compared with what the lost work had read. |
| B315 | The watch on a name ends if another file than the one that a rank has renamed is found there. | A script that replaces the file in that instant is not noticed. |
| B375 | `job.sbatch` accepts `--fresh`, which removes the chain of the same submission. | None. |
| B442 | A static child whose slot another process wants too counts as unguarded until the next cut. | A notice before that cut sends the rank back to its last commit. |
| B494 | A command that finds its job finished tells the archive, and removes the snapshots there. | None that we know of. |
| B496 | A wait for an own disk's lock ends with its incarnation. | Up to a millisecond, when two nodes want the lock at once. |
| B497 | A path in `/proc` is translated again after the call. | One more comparison for each call that looks at a path. |
| B499 | A full disk at the start is named, and `config.json` is overwritten in place. | A few system calls for each command. |
| B521 | A changed input with several names is not reported if it is one of the job's outputs. | A `stat` of each output at such a restore. |
| B540 | A write looks for an edit from outside after it has read the old bytes, and before it records them. | One more such look, in a file that is being made again. |
| B667 | In a signal handler with less than 64 KiB of stack left, a file operation runs on a stack of its own. | Eight more system calls for such an operation. |
| B870 | So does the noting of reads, looks and new names. | Eight more system calls for each of up to four parts of such a call. |
| B871 | Below `/proc`, the kernel's last four ids for a restored rank still mean that rank. | A stranger with one of those ids is hidden from it. |
| B740 | A command that has given up a ledger does so again after ten seconds without a sign of life. | Such a resume comes ten seconds after the thawed machine has left. |
| B751 | The survivor of a voter and its learner carries on alone, also if no etcd supervisor had written the promotion down. | A lone voter first waits 8 s, and a learner reads its own etcd's log. |
| B662 | A node that lists a disk asks a second time which paths the job has changed there. | One more reading of the journal when a block has moved. |
| B691 | On a local disk, a rollback sets the size of each file that has been overwritten. | One call for each, which waits for a write that is under way. |
| B710 | A note says whether its process has changed the file yet. | One more flag. |
| B722 | The reserve's pages are freed before it is unmapped. | Up to two system calls when memory runs short. |
| B665 | With the journal on a file server, an open that may be of a delivery syncs its note, and does not read the other ranks'. | One sync for such an open. |
| B750 | Before a write is settled in the group's own etcd, the member that takes it is asked whether there are two voters, and whether the ledger is founded. | Two more requests for each swap, which need neither a disk nor a quorum. |
| B752 | A new ledger acknowledges nothing until its etcd supervisors have written the key `cutline/founded`. They add it to an older ledger too. | A job's first write waits for a round of the etcd supervisors, about a quarter of a second. |
| B666 | A job that is refused before any commit prints its last lines although its lease has ended. | It waits for its reader, as one that has finished does. |
| B790 | A machine that cannot note on its own disk that it has files of the job, even once the journal has made room, ends with 65. | Also where no later run needs those files. They are whole, and the message says so. |
| B755 | The note of a changed name has the file that loses it. What the job has removed or moved itself no longer counts as taken by a script. | Up to ten bytes in a note. B138 goes unnoticed in a directory that the lost work has renamed. |
| B756 | A small input without a hash is tried again at each snapshot and restore. | One `open` each time, and a byte for each input in a piece. |
| B770 | What another program cuts off a file before the job's first write to it stays cut off, and does not come back as zeros. | After a power cut the job can stop with 65 instead. |
| B668 | If a full disk cuts an append short and another append comes before its rest, the job is restored. | A full disk under a shared log often costs a restore. After a restore, an append that had waited for room may hold back for 2 s. |
| B816 | After a restore, the next append of a process that had waited for room in any file holds back, as one that had waited itself does. | Up to 2 s, once, if the file's size is a multiple of 512. |
| B766 | The note of a read of somebody else's file names the directory. | One more look at that directory, for an open that waits for a sync anyway. |
| B757 | An open file without a hash, on a machine's own disk, counts as the same if it has the size and the time that the piece has for it. | A replacement with both goes unnoticed, as an edit in place does. |
| B850 | By ssh, a start among the files of an unfinished run of the same command stops with 65. | It needs `--fresh`, as on any cluster. |
| B852 | `exit-code-returned` in `--dir` marks a 0 that no record could be written for. | A command that cannot even rename a file there does not return 0. |
| B855 | Under `srun`, a node's further tasks are refused unless each is cutline itself, with the first task's command and directory. | A wrapper script must `exec` cutline, or be started once on each node. |
| B857 | A suspension removes `exit-code-pending`. | One more sync. |
| B815 | A file that was written between two restores may be a second answer to a repeated request. | B674's needless stop also comes for such a file. One more `stat` for each lost epoch. |
| B808 | Redone work stops with 65 at an input that somebody has exchanged for another since the rollback put them back. The journal notes which file each name was given. | One more record at a rollback. Until those files have been read again, each snapshot reads the records of names, and syncs one more. |
| B834 | Lines that are appended to a log during its rollback go into a further copy in `--dir`, with a warning. | One more `stat` for each log, and after a power cut for each file that is cut back or deleted. Three syncs if it has grown. |
| B911 | Redone work also stops with 65 if the directories of such inputs as B808's have been exchanged. That record has one more field. | One more reading of the notes at a rollback, and at each comparison if the inputs come from several directories. |
| B807 | Ranks that move to another directory of the same host have what they open beside it compared with what lies beside their first. The record of inputs in a piece has two more fields. | Both files are hashed. A true copy stops the run with 65 if the original has gone and was never listed. |
| B858 | What has been set aside becomes `set-aside-N` in `--dir` when its job is removed. A step's or a host's directory stays for that, and for `unprinted.out`. | Room, also in the nodes' `$TMPDIR`, until the user removes it. |
| B854 | That lines could not be written to standard output's file is noted beside the transcripts. | The command that ends such a job returns 65, also after a suspension. One more look at each restore. |
| B856 | An unfinished job on one machine with no archive has a `.cutline-JOB.serves.mark` in its working directory. | Without the `--dir` of a job that was suspended or killed, the same command stops with 65 until it is given `--fresh`. After Ctrl-C, and for another job's mark, it warns. |
| B853 | A job on one machine with `--archive` and `--local` keeps `.cutline-JOB.mark` too. An archive that is behind it stops with 65. | One small sync for each commit. |
| B895 | `job.sbatch` knows `--ntasks`. | A new submission needs `CHAIN_DIR` to go on with such a chain of the older script. |
| B897 | The first message to an ssh host names the newest record that the command remembers. | The command and its hosts must be of the same build. |
| B898 | A Slurm step with no archive takes over the directories of one that has failed after a commit. | Without `--retry` or `--fresh` it returns that job's code, in place of 65. |
| B682 | In a copied own directory, a finished file whose size or time is in no list of outputs goes to `set-aside` too. | Room in `--dir`, and a warning, also for a file that the job itself has changed again since its last snapshot. |
| B910 | With a site's etcd, a machine that has only seen a job suspended takes a command after its end for a new run, and refuses it if the spares alone could run one. | A late spare waits, or needs `--once`. |
| B912 | A node's further tasks must have the first one's file as standard input, and must not come after it has ended. | More steps with several tasks on a node end with 2. |
| B915 | The first message to an ssh host says whether `--fresh` still counts. | None. |
| B830 | What a rank reads below `/dev/shm` is noted, and redone work gets the same. | Memory that is shared there with a program outside the job needs `--exclude`. |
| B863 | A file that the job has only renamed, linked or given another mode is still an input to a new command. | A restore hashes it again, if it is small. |
| B861 | A file that another program has put in place since the restore may be a second answer to a repeated request, however old it is. | B674's needless stop also comes for such a file. |
| B860 | A file that another program has shortened before the job's first write goes back to what the earliest writer found. | If two found different sizes within a tick of the clock, or the job had changed its mode before, the job stops with 65. |
| B862 | After any restore, all of a rank's appends hold back for the first 2 s, while the file's size is a multiple of 512. This replaces the holding back of B668 and B816. | Up to 2 s for each restore, if a log has such a size. |
| B901 | On a local disk, what another program has cut off a file that the job has open is not saved as zeros. | The rollback stops with 65 instead. One `stat` for each part that is saved. |
| B914 | A piece notes where the links beside the first node's directories led. | Two listings at each snapshot. |
| B923 | A job on one machine that has failed after a commit keeps its signature, which stops `--retry` without its `--dir`. | One hidden link stays. |
| B856 | Members of an ensemble in one directory that differ only in piped input count as one command. | A suspended member stops the others with 65. Give the input as a file, or set a variable. |
| B933 | An own disk's journal notes that a block's files have come from a piece. | One more sync at such a restore, and each further restore of that snapshot compares the inputs again. |
| B902 | An input of up to 16 MiB that is open or mapped at a cut is hashed anew at each snapshot. | It is read each time, while the job runs on. This shares the 5 s that a snapshot allows for hashes. |
| B960 | On MPICH 4.0, long one-sided transfers of structures with gaps are refused. | Also some that would have arrived. |
| B976 | Memory is not warmed before a cut if over 4 GiB of the machine's free memory lies in small pieces. | Cold huge pages may slow the ranks there. Not measured. |
