# The promises, checked again after the fixes

The check runs an MPI program under seeded random faults, records what it sends, receives, prints and writes, and holds that record
against the frozen list of promises. It was run and extended without reading the fixes. The machine was heavily loaded: 80 to 200
runnable processes on 32 cores.

**No seed ended with exit code 0 and a wrong message, result or final file.** But eleven findings break a promise, and five of them
leave a run that cannot go on by itself. This page says what was found at the time, not what has been fixed since.

The check is not part of this repository. *Stages 1a to 1d* are four states of the code, in that order, while the first batch of fixes after 493d1ef was being made.
*Stages 2a to 2d* are the same for the second batch. The sentence in bold above, and all down to the second batch's heading, is about the first.

## Runs

| Check | Code | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | Stage 1a | 27001-27073 | 20 | 59 | 11 | 3 | 448 | 163 |
| Extended | Stage 1a | 28001-28031 | 13 | 25 | 3 | 3 | 150 | 66 |
| Extended, no spool | Stage 1a | 28101-28120 | 7 | 18 | 0 | 2 | 140 | 59 |
| Unchanged | Stage 1c | 27101-27127 | 17 | 23 | 2 | 2 | 206 | 89 |
| Extended, no spool | Stage 1c | 28201-28258 | 17 | 53 | 0 | 5 | 341 | 160 |
| Unchanged, after the last fix | Stage 1d | 27201-27234 | 8 | 29 | 4 | 1 | 291 | 117 |

- The last row was run by one who had made fixes. Its broken seed, 27206, waits for etcd after a suspension with a frozen machine, as in finding 2. It
  was not traced. The notes below are about the other rows.
- Twelve seeds are void because they ask for three copies on four machines, which is now refused (B44). One is void for a race in the check.
- Three are void for mistakes in the extension, which were mended as it ran: a rerun among old files (28003), the documented stop at a
  changed input (28009), and a directory of the job's own that was taken for private state (28025).
- The unchanged check printed "void" for 27009 and 27042, because it cannot `stat` some links that a journal now holds. Their records
  show broken promises, and they are counted as broken.
- Three seeds that held had a loud 65 that the documents allow.
- Not judged: P7, P10 (no seed drew its fault), P11, P21, NFS, Slurm, ssh, and most of Q22-Q49.

## What was added

- **Archivers that do not ask.** Scripts take all history files but the newest, by copying, slow reading, moving, in batches, or once only.
  Each file must be whole somewhere at the end, and each short copy named. They took over 5,000 files, always on the shared disk.
- **Staged inputs.** A script puts each month's forcing under one name, or into a spool that the model empties. New commands are then
  given `--resume`. The spool was left out of the later runs, once finding 4 was known.
- **Aborted snapshots with renames.** Ranks hand old files on by renames and links, while their children make snapshots abort.
- **Hung disks.** A machine's disk or the shared one is frozen, with `--rank-timeout 20s`.
- **A second allocation,** beside a live one or at the same moment. Two scripted seeds at stage 1a (28500, 28502) also thawed an allocation
  after another had taken its archive. The job came out right in both; one repeated two lines, in a file into which both commands printed.
- **Other directories.** The command is typed in an empty directory, in a copy and with another `--wdir`, and elsewhere after exit code 0.
- **Another user** tries to read the state, gives commands, and sends garbage to every port. No links are planted.

At 493d1ef the extension shows B21, B23 and B25. It has no forged records of its own, so its other verdicts have not been seen to fail on purpose.

## Findings, worst first
In this order they are B121 (fixed), B122, B119, B137 (fixed), B123 twice, B118, B124 twice, and B120 twice; see [the list of bugs](README.md#bugs).

| | What happens | Promises | Seen | At 493d1ef |
|---|---|---|---|---|
| 1 | After a power cut, redone work takes Open MPI's own `NAME.locktest.N` for a delivered input, and stops with 65. In the seed it did so at each of about 20 resumes. It needs only MPI-IO and a power cut. | P14, Q8 | 27101 at stage 1c; 1 of 24 aimed tries | Not run; the stop is new with B21 |
| 2 | A machine is frozen while a job with an archive suspends, and thaws after the others have been started again. The job then waits, saying that etcd has lost the disks of all members, though none was lost. The archive is whole. | P14, Q8 | 27126 at stage 1c; 3 of 3 aimed tries | 2 of 3 |
| 3 | A member of etcd restarts, the leader removes it, and the leader's machine is destroyed just then. No leader is elected again. | P14, P8 | 27042 at stage 1a; 3 of 6 aimed tries at stage 1c | 3 of 3 |
| 4 | A model reads and deletes files that a script delivers. One that it consumed after the cut of a snapshot that did not commit never comes again, and the job waits for it in silence. | P20, P14 | 28004, 28011, 28014 at stage 1a; 4 of 6 aimed tries at stage 1c | Hangs too |
| 5 | A script removes a history file while a restore is under way. The run stops with 65 at every try, and only `--fresh` is offered. | P20, P14 | 28248 at stage 1c, once | Not tried |
| 6 | Beside such a script a resume stopped with 65 and advised `--fresh`. The next command resumed the job, and it ended right. | P20, Q29 | 28229 at stage 1c, once | Not tried |
| 7 | After a power cut just at the job's end, the next command returns 0 but leaves the journal in the working directory. The list of settled files may be empty. | Q17, Q16 | 27009, 27053 at stage 1a; 2 of 2 aimed tries | 3 of 3 |
| 8 | Short copies that a script takes between a power cut and the resume are not named. The files are made again, whole. | Q29 | 28232 at stage 1c | Not tried |
| 9 | On own disks, a settled file that was taken and came back with a restore is not listed at the end. | Q16 | 28119 at stage 1a, 28207 at stage 1c | Not tried |
| 10 | `verify` gives 65 for a healthy job while its nodes are joining for a resume. This is a matter of timing. | Q5 | 28011 at stage 1a, 28227 at stage 1c | Not tried |
| 11 | A coordinator that was given up for a hung disk writes `snapshot_started` with its old number when the disk comes back. | Q1 | 28103 at stage 1a | Not tried |

## Other runs

| What | Code | Result |
|---|---|---|
| The simulator: seeds 7,000,000 to 7,099,999, and the eight exhaustive searches | Stage 1b | No seed failed; 3,720,510 states passed |
| `make test-nfs` | Stage 1c | 14 of 15 passed. The other is [B96](bugs/bug-096-first-write-on-a-file-server.md) |
| `files_at_random on_machines_own_disks`, under load | After the fixes of B135 to B139 | 25 of 25 passed. One earlier run had failed after 192 s; its output was lost, and it is not explained |
| `make soak` | Stage 1d | Passed: 84 restores and 3,214 commits |
| GROMACS and OpenFOAM, through two or three restores | Stage 1a | OpenFOAM's files were the plain run's. So were GROMACS's, but for its log and two checkpoints, whose differences were not examined |

## Repeats of the tests that had failed now and then
Three to twelve tests at a time shared four cores of a busy machine. The aim was 200 runs of each of the first three, and only one reached it.

| Test | Runs | Result |
|---|---|---|
| `whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest` | 143, and 200 after [B315](bugs/bug-315-rename-moves-another-file.md) | Two failures before the fix, and none after |
| chaos `files_on_the_machines_own_disks...` | 161, before B312 to B315 and most other fixes of this batch | All passed. [B114](bugs/bug-114-backup-across-a-commit.md) can still fail it, if a commit overtakes its `cp` |
| `mpi_io_comes_out_the_same` | 12, at 100 s each | All passed |
| `remembered_ids...`, the purged records, the old copy of `--dir`, the copy of a run's directory | 44 each | All passed. Their earlier failures are not explained |
| `through_power_cuts` | 11, and 4 with seed 7121 | One ran out of its 180 s on a saturated disk, a second before the job ended. Its earlier failures are not explained |
| `files_at_random` with 10 to 24 faults at other times | About 45 | It found B312, B313 and B314. With seed 324583, lost work between power cuts printed a wrong sum and the redone work the right one, which is **not explained**. Rollbacks often warn of other programs' bytes or files where there are none |
| `files_at_random` with new seeds, up to 16 faults at other times, and each call compared as it is made | 140, while the fixes were being made | 129 passed: 25 in a cluster, 22 on own disks, 22 in a shared folder, and 20 in each other mode. Four met B495, one B520, two B521 and one B522. Three were void, since the changed test killed a rank that was dead already. None was run after B522's fix. |
| 243 system tests, with the test's process stopped for up to 0.8 s at random | 1 each | One ran out of its 180 s while it was still advancing |

## The second batch of fixes
The check was run, and extended anew, by one who had not read the fixes. The machine was heavily loaded, and the disks' images lay in memory: a power cut still dropped
what was not synced, but syncs were quick. **No seed ended with exit code 0 and a wrong message, result or final file.**

| Check | Code | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | Stage 2a | 41001-41047 | 20 | 26 | 4 | 17 | 207 | 139 |
| Extended, as a trial | Stage 2b | 40201-40219 | 7 | 15 | 0 | 4 | 91 | 34 |
| Unchanged | Stage 2c | 42001-42022 | 20 | 19 | 2 | 1 | 126 | 49 |
| Extended | Stage 2c | 43001-43041 | 20 | 35 | 1 | 5 | 256 | 88 |
| Unchanged, before B496 and B497 | Stage 2d | 44001-44032 | 14 | 27 | 4 | 1 | 239 | 89 |

- The 17 are one bug, a false stop after a power cut that a new fix had brought ([B121](bugs/bug-121-own-file-taken-for-a-delivery.md)). Nine of them were printed as void, because
  the check cannot `stat` some links in a journal. Four more scripted seeds at stage 2a were broken by that, B79, B80 and B122, before their fixes.
- At stage 2c the unchanged check found [B490](bugs/bug-490-stale-files-listed-at-the-end.md), which is partly fixed. The extension found B491 to B494, which are open. The last run found B499.
- At stage 2b short copies from an own disk that was then destroyed were not named (40211). That is part of B1.
- Eight seeds are void because they ask for three copies on four machines, one for a mistake of the extension's, and two because the check itself failed.
- The simulator's seeds 0 to 99,999 passed after the last change to the protocol. `make soak` and the whole of `make test-nfs` have not been run on this batch.
- The extension adds archivers that do not ask, staged inputs and a spool, renames with aborted snapshots, hung disks, a hung or full archive, late thaws, a second
  allocation, other directories, another user, and a power cut at the job's end. It has no forged records.
- Not judged: P7, P11, P21, NFS, Slurm, ssh, planted links, and most of Q22-Q49.

### Tests that were changed
Each but the last was read by somebody who had not written the change.

| Test | Change |
|---|---|
| `a_slow_spare_catches_up` and its late twin | A machine that has missed a segment must now return 69, not 0 (B24) |
| Two tests that stall an archive | They hold all of a block's locks, since one no longer stalls it (B79) |
| `proc_shows_no_difference...` | **Narrower:** an output may gain `O_NOATIME`, which is a cost of B1's fix and is listed in docs/proc.md |
| `a_brief_cut...`, the programs of `habit.h` | The cut lasts just 3 s, and the job outlasts its faults; see [pacing](system-test-pacing.md) |
| The harness | It waits for the event that names a rank, and skips no event while it kills a machine |
| `a_cluster_whose_machines_have_new_files...` | [B155](bugs/bug-155-test-joined-two-files.md) |

## The third batch of fixes
The check was run, and extended once more, by one who had written none of the code. The code was read only to trace what the check had found. The machine was heavily loaded,
and the disks' images lay in memory. **One seed ended with exit code 0 and a wrong result (B641).** Four bugs that earlier fixes had brought stop a sound run at every resume.

"Before" is the code as the second batch left it, before any fix of this one.

| Check | Code | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | Before | 50001-50019 | 20 | 15 | 3 | 1 | 137 | 53 |
| Unchanged | Before | 50101-50116 | 18 | 13 | 3 | 0 | 85 | 37 |
| Extended, as in the second batch | Before | 51001-51027 | 20 | 24 | 0 | 3 | 132 | 59 |
| Extended further | Before | 52001-52029 | 12 | 23 | 1 | 5 | 151 | 80 |
| Extended further | Before | 52101-52159 | 18 | 36 | 2 | 21 | 272 | 199 |
| Aimed: random file calls, and one power cut after another | Before | 53001-53016 | 5 | 7 | 0 | 9 | 89 | 133 |
| Aimed: a colleague appends to the job's log through power cuts | Before | 54001-54007 | 2 | 0 | 0 | 7 | 39 | 33 |

- Five seeds of the unchanged check are void because they ask for three copies on four machines. In 50015 its own faults collided: a power cut brought back the file that filled a disk, and the restore waited for room, saying so.
- Three are void for mistakes of the extension's, since mended. It never restarted two dead local nodes (52013), held up its own delivering script (52118), and tripped over a process that had ended (52140). The first two were printed as broken.
- Six seeds had a loud 65 that the check allows, after faults outside the model.
- 52006 and 52127 also fail P9, because the check counts snapshots that were taken after the ranks had ended.

### What was added
- **Requests.** File calls at random, with links, attributes, mappings and directories that change places; every answer goes into the digest. One log for all ranks, with long lines, to which a colleague appends too.
  Persistent, buffered and matched messages, accumulates with a derived type, and communicators that come and go. A thread with large thread-local data, pipes, `eventfd`, `memfd`, `mremap` and a stack that grows.
  Piped standard input, an open input that a script replaces, and `tar` and `gzip` as children.
- **Faults.** A disk that answers with `EIO` under a live machine, a full shared disk, the shutdown of one machine, links that lose packets or drop large ones, an image writer that is stopped or killed,
  `--fresh` on a joining machine, a colleague's `tar` and `grep`, and losses in work that is being redone.
- Not judged: P7, P11, P21, NFS, Slurm, ssh, planted links and `--from`. The extension still has no forged records, so a verdict of its own that has never failed may be unable to.

### Findings, worst first
Each but B648 was made to happen again on purpose. The [list of bugs](README.md#bugs) says what has become of them.

| Bug | What happens | Promises | Seeds |
|---|---|---|---|
| B641 | A script replaces an input that is open at the cut, before the agent has pinned it. A resume with `--resume` reads on in the new version, and **ends with 0 and a wrong result**. Any other restore stops with 65. | P13, Q26, P14 | 51004 |
| B649 | A colleague appends to the job's log after the resume from a power cut, and another restore follows. That takes the line for an edit in place, and offers only `--fresh`. | P20, P1 | 52137 |
| B643 | The job makes a file, opens it again, overwrites some of it and reads back, as NetCDF-4 does. After a power cut every resume stops with 65, saying that the file has been edited in place. | P14, Q8 | 52014, 52119, 52150, and aimed ones |
| B645 | The job reads and removes a file, and then puts another directory, with a file of that name, in its directory's place. After any loss or suspension every resume stops with 65, saying that another file was delivered. | P14, P18 | 52108, 52112 |
| B644 | The same stop after a power cut, if the job has made the next file of that name while the directory had another name. | P14, Q8 | Aimed ones. 52107, 52111, 52147 and 52157 have this message too |
| B646 | A machine's disk answers with `EIO`. Its restore retries each chunk that it tries to borrow from its own store, for over two minutes, while spares are idle. | P14, P22 | 52123; probably 52155 |
| B640 | A coordinator that was frozen across a suspension thaws, and its word that it has been replaced makes machines of the resumed run leave with 65 too. | P14, P16 | 51003 |
| B642 | A colleague's lines are taken out of a shared log after a power cut, also those that came afterwards. The copy is often not named, since warnings about the job's own bytes fill the list. | P20 | Nine, from 52006, and all of 54001-54007 |
| B647 | With local nodes and `--ledger etcd`, a hung disk is not named until it answers again. | P22 | 51017 |
| B648 | A machine freezes just after SIGTERM to all, and thaws into the resumed run. It then leaves with 69, which costs a rollback. | Q19, P16 | 50010, of the unchanged check |

Known bugs showed too: B491 in 52139 and 52158, B493 in 52117, and B494 in 52006 and 52127. In 52136 two restores in quick succession, with no power cut, moved three of a colleague's lines
to `NAME.set-aside-3`, with a warning. Q29 allows that, and the extension does not.

### Real programs
Debian 12's packages ran on four ranks under the check's machines and faults: destroyed and killed nodes, killed ranks, power cuts, suspensions and new allocations. Every file was compared with two plain runs, which agreed.
Of logs with times only the tables of energies were compared, of GROMACS's last checkpoint the step, box, positions and velocities, and of NetCDF-4 files what `ncdump` prints. The checkpoint before the last was left out.

| Program | Where | Restores | Before |
|---|---|---|---|
| LAMMPS, with dumps, MPI-IO and restart files | Local nodes, a cluster; own disks without MPI-IO | 14 | The same, in 3 runs |
| GROMACS | Local nodes, a cluster, own disks | 14 | The same, in 3 runs |
| OpenFOAM, 7,293 files | Local nodes, own disks | 18 | The same, in 3 runs |
| OpenFOAM, collated and purging | Local nodes | 6 | The same, in 1 run. An earlier one ended with 0, but its fields were not compared |
| Parallel NetCDF-4 and PnetCDF | Local nodes, a cluster | 18 | The same, in 3 runs |
| mpi4py with h5py, netCDF4, xarray, SQLite, NCO and `tar` | Local nodes, a cluster | 13 | The same, in 3 runs |
| mpi4py with netCDF4, opening each file again for every record | Local nodes, own disks | | **Stopped with 65 after a power cut, in 2 runs of 2** (B643) |

Two more runs are void: they put programs that need a shared file on own disks, and waited there. 493d1ef was not run again; it has no such stop as B643's.

### Other runs

| What | Code | Result |
|---|---|---|
| All reproducers of the bugs at 493d1ef | Before | 192 of 193 cases hold, and so 93 of 94 bugs. The other is [B4](bugs/bug-004-directory-archived-twice.md)'s `directory_archived_twice.py files`, which is a known issue |
| Their controls | Before | All 154 hold. Two were void at first, for being started outside the project's root |
| The simulator, seeds 100,000 to 149,999 | Before | No seed failed, in 300,244 faults |

### Again, as the fixes came in

| Check | Code | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | With the fix of B498 alone | 55001-55021 | 20 | 20 | 1 | 0 | 190 | 68 |
| Extended further | The same | 56001-56045 | 20 | 30 | 1 | 14 | 238 | 96 |
| Aimed: random file calls, power cuts and a suspension | With the fixes of B641 and B643 to B647 | 53101-53106 | 1 | 6 | 0 | 0 | 28 | 26 |

- 55001 asks for three copies on four machines. In 56001 the extension typed the command again just after the job had ended with 0, which has been mended. Two seeds had a loud 65 that the check allows.
- The broken seeds show B642 (six), B644 or B645 (three, one of them with B642), B649 (56006), B648 (56038), B493 (56036) and B494 (two, which also fail P9 as above). They were sorted by their messages.
- **56017 ended with 0 on a wrong input,** after a warning. An open input was replaced, it lay on another file system than the journal, and the command had `--resume`.
  Q26 does not allow that. It is [B700](bugs/bug-700-resume-reads-on-in-another-file.md).
- With the fix of B498 alone, LAMMPS, GROMACS, OpenFOAM, parallel NetCDF and both Python programs gave the plain run's data in one more run each, through 25 restores in all. The program of B643 met no power cut in it.
  The simulator's seeds 5,500,100 to 5,520,099 passed.
- With their fixes, the reproducers of B641, B643, B644, B645 and B647 held, once each, and the program of B643 gave the plain run's data through six power cuts. B646's seed held twice, but it had also held in one
  run of four without the fix. The reproducers of B642 and B649 still failed then.
- On that code, which also has the further checks of inputs (B21, B39, B138), LAMMPS, OpenFOAM, parallel NetCDF and the larger Python program gave the plain run's data on local nodes, through 21 restores.

### The soak and the NFS tests
Both ran on six cores, beside each other and beside builds, on a machine whose load was 130 to 260. The tests of `make test-nfs` were started by name, in several runs.

| What | Code | Result |
|---|---|---|
| `make soak` | Before this batch | Passed: 84 restores and 3,024 commits, in 39 minutes |
| `make soak` | With most of B13, B96, B100 and B600 | **Failed** P17 alone, after 84 restores and 3,024 commits: "rank memory KiB throughout grew from 12404 to 16948". The cause is not known (B601) |
| `nfs.rs` | Before this batch | Three passed. The fourth failed by [B600](bugs/bug-600-spare-left-out-for-a-flag.md), and the run was then stopped |
| `nfs.rs`, the seven on version 4.2 | With B600 and most of the others | All passed |
| `nfs.rs`, on version 3 | With all four | Five passed, and the test of B660. `a_frozen_client_wakes...` **failed**, see below |
| `nfs_late_requests.rs` | Before this batch | Both cases failed on version 3, with wrong files |
| The same | With B100 | Both passed on both versions, and the two that are expected to fail did. One earlier run failed because the new test compared the client's `.nfs` files too |
| `the_pause_does_not_grow_with_the_ranks_on_each_client` | Before, and as [B96](bugs/bug-096-first-write-on-a-file-server.md) was mended | Failed three times, passed once with all the fixes, narrowly, and **failed** again with the rest of the batch |
| `the_pause_does_not_grow_with_the_number_of_clients` | Before, and with B96 | **Failed** both times |

In the failure on version 3 the starved guests lost their coordinator before the first commit, and the job began again and was saved at once. After the test's own fault it stopped, because
the ranks missed the cue `hurry` in a directory that is not known to be shared. Probably they had not yet looked there when they were saved, which B600's fix does not cover. It has not been run again.

### With the whole batch, before the attacks on it

Twenty minutes each, side by side, at a load of 90 to 150. The fixes of B648, B664 to B666, B670 to B673, B680 to B682, B710 to B712, B720 and B721 came later.

| Run | Result |
|---|---|
| Unchanged, seeds 60001 to 60022 | 20 held, 1 void, 1 broken: 60011 ([B499](bugs/bug-499-full-disk-names-no-path.md)'s exit code) |
| Extended, seeds 61001 to 61041 | 30 held, 11 broken: B18 four times, B494 three times, B493, B740, B741, and 61023 |
| Real programs, seven runs | Each gave the plain run's data, through two to six restores |
| Simulator, 20,000 seeds from 6,000,100 | None failed |

Those of B18, B493 and B494 were sorted by their messages only. In 61023 two machines that had SIGTERM left with 69 and not 75. The check had started two others in the same instant,
which got no signal and went on with the job, so its faults seem to have collided. No seed gave a wrong result of the job's own.

### After the attacks

Twenty minutes each, at a load of about 100. Only the last line of B665's fix came later.

| Run | Result |
|---|---|
| Unchanged, seeds 70001 to 70028 | 24 held, 3 void, 1 broken: 70010, a mistake of the check's that is traced below |
| Extended, seeds 71001 to 71043 | 27 held, 16 broken: B18 six times, B494 or a hung archive four times, B493, B741, two of [B668](bugs/bug-668-line-inside-another-on-a-full-disk.md), and twice the check's own `--fresh --resume` |
| The reproducers | 91 of 94 bugs hold. Not B4 `files`; one case of B1 failed once (B765); one of B20 was void, and held alone |
| `make soak`'s test | Passed |

Most were sorted by their messages only.

## The fourth batch of fixes
The check was run, and extended a third time, by one who had written none of the code. It ran on the code as the third batch left it, with new seeds, at a load of 200 to 270. The disks' images lay in memory.
**No seed ended with exit code 0 and a wrong message, result or output file of the job's.** Every seed that did not hold was traced by its record.

| Check | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|
| Unchanged | 80001-80017 | 20 | 13 | 1 | 3 | 114 | 46 |
| Extended, as in the third batch | 81001-81034 | 20 | 25 | 0 | 9 | 198 | 82 |
| Extended a third time | 82001-82032 | 17 | 31 | 0 | 1 | 167 | 102 |

In each row one seed that held had a loud 65 that the check allows.

| Seeds | Cause |
|---|---|
| 80011, 80015 | **New:** [B790](bugs/bug-790-full-disk-as-a-segment-ends.md). An own disk was full as the job ended, and a draft of cutline's stayed in the working directory. A reproducer shows that the next segment can then end with 0 and a wrong result. |
| 82021 | A false stop at every resume after a power cut, [B766](bugs/bug-766-own-file-in-a-swapped-directory.md). The rank had opened an old `d1/f0`, made `d0/f0`, and swapped the directories. Those three calls alone show it. It is the stop of 71018. |
| 81005, 81015, 81016, 81018, 81025, 81026, 81034 | [B18](bugs/bug-018-colleagues-lines.md), which is open. Each of the missing lines of a colleague's was appended between the cut and the end of a restore after a power cut. Each time a warning named a copy; the copies were not read. |
| 80003, and 70010 above | The check's mistake. It had sent SIGTERM to all, and took the suspension's own commit for a recovery. So its next fault met commands that had left with 75, and it blamed that fault for the code, or for the resume. The freeze in 70010 cost no rollback. |
| 81002, 81006 | The extension's mistake: it gave `--fresh` together with `--resume`, which is refused. It has been mended, and both seeds then held. |
| 80014 | Void: it asks for three copies on four machines. So did 70003, 70026 and 70027. |

### What was added
- **Requests.** `--from N` with a fault in that restore, `prune` before the loss of a disk, SIGUSR1, and `--pack` with more losses than spares. A program that exits, aborts or keeps crashing, and then the same command and `--retry`, with power cuts between.
- **Calls.** `pwritev2`, `copy_file_range`, `sendfile`, `splice`, holes, `O_TMPFILE` with `linkat`, `flock`, duplicates that share an offset, and times that are set. The messages and hints of `cutline.h`. Queued signals, `epoll`, the monotonic clock, the process id and the host name.
- Its two trial seeds, 81900 and 81901, differed from the plain run from their first steps, because cutline answers `RENAME_EXCHANGE` with `EINVAL`, as NFS does, and the program put that answer in its digest. It now falls back on three renames.
- Not judged: P7, P11, P21, NFS, Slurm, ssh and planted links. The extensions still have no forged records.

### Other runs

| What | Result |
|---|---|
| LAMMPS, GROMACS, parallel NetCDF and both Python programs, once each | The plain run's data, through 21 restores in all |
| OpenFOAM, on own disks and collated | No verdict. The check's limit of seven minutes ended both at about 1.7 of 3 simulated seconds, while they were advancing and committing |
| The simulator, 20,000 seeds from 8,000,100 | None failed, in 120,088 faults |
| The reproducers of B640, B641, B643 to B647 and B649 | Held. That of B642, which is part of B18, fails |
| All reproducers of the bugs at the round's start | 189 of 193 cases hold, and so 90 of 94 bugs. B4's `files` fails, and is a known issue. Three were void, see below |
| Their controls | 152 of 154 hold, and two were void |

- One case of B9, its control, and one of B33 were void at the point where they mount a disk again after a power cut, or probably so for B33. A mount namespace of another test's can keep the dead file system alive. In a namespace of their own each held three times of three.
- B22's `young` waits 20 s for a sync that came after just over that at this load, and was void in six runs of six. A copy that waited longer held.
- The control of B65's `set_aside_writes_through_link.py` is void every time. It expects a colleague's line to be set aside, and that line now stays in the log. So the case itself holds without reaching the code that it was written for.

### With the first fixes of this batch
Those of B540, B666, B750 to B752, B775, B790 and B805 were in. The load was about 300.

| Check | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|
| Unchanged | 83001-83022 | 12 | 19 | 2 | 1 | 138 | 63 |
| Extended a third time | 85001-85011 | 12 | 10 | 0 | 1 | 68 | 40 |

- 83014 is **new**, [B793](bugs/bug-793-unsynced-old-bytes-pass-for-damage.md): after a power cut every resume called the journal damaged. It was printed as void, because the check cannot `stat` some links in a journal.
- 85011 is **new**, [B792](bugs/bug-792-own-file-is-delivered-again.md): redone work found a file of the lost work's, and computed other bits before it stopped with 65. Its case **ends with 0 and a wrong result**.
- Both cases fail on the code of the third batch too. The two void seeds ask for three copies on four machines.
- With their fixes, the reproducers of B790 and B766 held in three runs of three. If another program takes the journal's room as soon as it is free, the machine with B790's files returns 65 and names the cure, and the other returns 0.

## Before the fifth batch of fixes
The check was run, and extended anew, by one who had written none of the code. It ran on 15a32df3, with new seeds, on six cores of a machine whose load was 70 to 180. The extension's disk images lay in memory.
The code was read only to trace what the check had found. **No seed of the unchanged check gave a wrong message, result or output file. Two seeds of the extension ended with exit code 0 and a wrong result (B832).**

| Check | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|
| Unchanged | 90001-90052 | 21 | 44 | 5 | 3 | 360 | 140 |
| Unchanged | 90301-90304 | 5 | 4 | 0 | 0 | 30 | 13 |
| Unchanged, with `drain` alone, which no seed had drawn | 90402, 90403 | 1 | 2 | 0 | 0 | 7 | 3 |
| Extended, as a trial, with its disks mounted below `/dev/shm` | 91001-91008 | 8 | 3 | 1 | 4 | 64 | 28 |
| Extended | 91101-91130 | 14 | 20 | 0 | 10 | 232 | 125 |
| Extended | 91201-91281 | 22 | 56 | 0 | 25 | 673 | 375 |
| Extended | 91301-91305 | 5 | 5 | 0 | 0 | 32 | 12 |

Three rounds had a loud 65 that the check allows. The trial was stopped with three more seeds under way, which were not read. The extension's odds were changed between its rows.

| Seeds | Cause |
|---|---|
| 91120, 91253; and 91208, 91251, which then stopped with B833 | **New, wrong result with 0:** B832. After a power cut, a delivery that was waiting under a reused name is skipped. |
| 91002, 91006-91008 | **New, wrong result with 0:** B830. Reads below `/dev/shm` are not noted, so redone work got later inputs. 91002 waited for ever instead. They were not run again elsewhere. |
| 91249 | **New, lost data:** B834. A colleague's line that came during the rollback after a power cut is neither in the log nor in a copy. The seed shows B18 too. |
| 91105, 91109, 91122, 91124, 91203, 91212, 91216, 91217, 91220, 91262, 91275 | **New,** a false stop: B831. Ranks that read a staged input in fixed turns are taken for a task farm, since their messages differ from life to life. |
| 91115, 91118, 91121, 91211, 91224, 91244, 91264, 91266 | B833, a stop that docs/guides/replaced-inputs.md admits: a delivery was waiting under a reused name at a loss or a suspension. |
| 91261 | **New,** a false stop: B835. After a power cut, an input that had just been closed counts as open. |
| 91104, 91125, 91202, 91204, 91238, 91276 | B18. The lines were in the copies, but for 91202 and 91238, where the disk that had been given copies was wiped later. 91104 also has B499's 69. |
| 90021, 90052, 91201, 91228, 91233 | B493: a needless `NAME.made-again-N` stayed. Only 90052 had a power cut. |
| 91209 | B741. |
| 90009 | The check's mistake, as in 80003: it took a suspension's own commit for a recovery, and blamed its next fault for the 75. |
| 90005, 90017, 90025, 90037, 90038 | Void: they ask for three copies on four machines. |
| 91003 | Void: the extension kept a descriptor open on a dead disk. It has been mended. |

Those of B831, B833 and B493 were mostly sorted by their messages. Two verdicts were the extension's mistakes, since mended: it overlooked a colleague's line that follows zeros in a copy (91125, 91202, 91204, 91276),
and it typed a "second" command when the first had stopped already (91211).

### What was added
- **Requests.** Forcing that a script stages under one name, by `mv` or in place; a spool that the model empties, with one name or many; an open input that is replaced; files that ranks hand on by renames and links; children;
  one log for all ranks and a colleague; file calls at random; and archivers that do not ask, by copying, slow copying or moving. Commands were given `--resume` beside such inputs.
- **Faults.** Image writers that are killed, so that snapshots abort; a hung disk, a machine's or the shared one; a full shared disk; `EIO` under a live machine; lossy links; SIGUSR1; one machine's shutdown; `prune`; a colleague's `tar` and `grep`;
  the same command twice, and a second allocation on a live archive; the command in an empty directory, in a copy and with another variable; and another user, who reads, gives commands and sends garbage to every port.
- Not judged: P7, P11, P21, 1,000 nodes, NFS, Slurm, ssh, planted links, `--from N`, and Q22 to Q49 but for parts of Q25 to Q27, Q29, Q35 and Q45. The extension has no forged records; its verdicts on P22, Q25 and Q45 have never failed.

### The reproducers

| What | Result |
|---|---|
| `run.py` | 188 of 193 cases hold, and so 89 of 94 bugs. Two were broken and three void |
| `run.py --control` | 152 of 154 hold, and two were void |

- B4's `files` is broken, and is a known issue.
- B34's `batch_host_dies.py` was broken once: all lines were printed, but Slurm still had the job as running after the script's 60 s, and `AFTER` had not run. It held in four more runs. **That is not explained;** the requeue waits 30 s, and the load was over 100.
- B20's `the_settled_list_is_lost_in_a_power_cut.py` was void because its disk did not come back, and held in a mount namespace of its own. B22's `young` was void ("nothing is synced"), and then held twice.
- B53's case and its control were void for want of `OPENMPI5`, and held with it. The control of B65's `set_aside_writes_through_link.py` is void, as it was before.

## After the fifth batch of fixes
The check was run by one who had written none of the code. It ran on 66e2b868, with new seeds, on eight cores of a machine whose load was 35 to 120. The disk images lay in memory.
**No seed gave a wrong message, result or output file of the job's. In one seed of the extension a colleague's lines were lost with no copy (94037).**

| Check | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|
| Unchanged | 93001-93043 | 22 | 37 | 4 | 2 | 345 | 134 |
| Extended | 94001-94038 | 21 | 24 | 0 | 14 | 315 | 126 |

The unchanged check excused two outcomes, which were not read.

| Seeds | Cause |
|---|---|
| 94037 | **New, lost data:** B973. After a power cut, five lines of a colleague's were neither in the log nor in a copy. That rollback had used up its 64 copies on other files. A short case repeats that, also on 15a32df3. The seed shows B18 too. |
| 94037 again | **New, a false stop, and not explained.** After an earlier power cut, redone work stopped once with 65, calling a file that only the job writes "edited in place". The same command went on, and ended right. |
| 93010 | **New:** B971. After a power cut at the very end, a cluster returns 0 but keeps its journal, and has no list of settled files. 15a32df3 does the same. |
| 93009 | **New:** B972. A node that is killed while it removes the journal leaves the rest. 15a32df3 does the same. |
| 94008, 94027, 94028 | B833. |
| 94034 | B831. |
| 94013, 94017, 94018 | B18. In 94013 the lines are in no copy; a copy had been announced, on a disk that was wiped later. |
| 94025 | B123: a script removed a file between a power cut and the rollback. |
| 94024 | B493. |
| 94036 | B499: 69 at a start on a full disk. |
| 94001 | The extension's mistake: it wanted history files that only lost work had made, beyond the step at which it then ended the job. Spare copies stayed too, as in B493. |
| 94030 | The check's mistake (P9): redone work waited 22 s for a delivery, as long as the lost work had. docs/guides/replaced-inputs.md says that it looks as often. |
| 94032 | The check's mistake: the disk stayed full. In three more runs of the seed the check's own filler was still there, probably since a power cut had undone its removal. |
| 93015, 93025, 93029, 93037 | Void: they ask for three copies on four machines. |

Those of B18, B123, B493, B499, B831 and B833 were sorted by their messages and faults.
Not judged: P7, P11, P21, 1,000 nodes, NFS, Slurm, ssh, planted links, `--from N`, and Q22 to Q49 but for the parts that the extension covers.

### The reproducers

| What | Result |
|---|---|
| `run.py` | 189 of 193 cases hold, and so 91 of 94 bugs. One was broken and three void |
| `run.py --control` | 153 of 154 hold, and one was void |

- B4's `files` is broken, and is a known issue.
- B20's `the_settled_list_is_lost_in_a_power_cut.py` was void because its disk did not come back, and two cases of B33's `power_cut_drops_printed_lines.py` failed in the script. All three held in a mount namespace of their own.
- The control of B65's `set_aside_writes_through_link.py` is void, as it was before.
- B73's `hung_disk_stops_commits_for_ever.py` held there, and in 40 of 44 more runs, made four at a time. The four that broke ran side by side. **New:** B970. A `sync` by any program sends a frozen disk an empty flush,
  which the watchdog counts as a write, so the spare takes over after ten timeouts and not one. With a `sync` added the case broke in the same way, twice of two, and given more time it held after 610 s. Who called `sync` beside the four is not known.

The fixes of B960, B962 and B976 came after this check, and nobody has attacked them.

`make soak` passed on the code before B976.

### The testers
Eleven testers who had written none of the code worked on this batch: three on the promises, the core and the operator's tools, and eight on its fixes and the last batch's. They found most of the bugs from B830 on, as each page says.
Each round of attacks found bugs that the fixes had brought, the last one too: B960 to B962. Slurm and ssh were stand-ins, and file servers were not tried. `make test-nfs` as a whole, the real programs and a fresh Debian were not tried again.

## After the seven rules
A tester who had written none of the code ran the check on three builds, mostly on a heavily loaded machine.

| Build | Seeds | Faults | Restores | Broken |
|---|---|---|---|---|
| b877b1ed | 34 | 237 | 85 | Seed 880012: a disk that was full for a few seconds had no room for a kept file, and the run stopped with 65. |
| c3db060c | 37 | 270 | 96 | None |
| 2b83b61e | 21 | 128 | 52 | None. P6, P10, P18 and Q6 were not tried. |

A repeat of seed 880012 failed in the check itself, and so does not show its fix. By hand, a run outlasts a disk that is full for 10 s, and stops at 75 s.
The tester's own cases found four wrong results. Two now stop the run: an emptied file, and a `mkdir` that had failed.
The others are [B138](bugs/bug-138-answer-to-a-repeated-request.md) and [B982](bugs/bug-982-open-input-grows.md). B979 to B984 come from this check.

## Which tests hold Q22 to Q49
The check does not judge these rows, or only in part. The tests are in `tests/tests`, under the name before each colon. They were matched to the rows by their names, and cover each row's main clauses, not all of them.

| Promise | Tests |
|---|---|
| Q22 | endings: `a_ranks_own_exit_code_ends_the_job`, `a_crash_that_repeats_is_not_retried_for_ever`, `ctrl_c_leaves_nothing_behind_and_the_same_command_resumes`; commands: `told_not_to_wait_a_job_without_enough_nodes_exits_with_69_and_resumes_later`, `a_suspended_job_exits_with_75_and_resumes`; storage: `with_every_copy_rotten_the_job_stops_and_names_the_machines`. |
| Q23 | rerun: `a_loop_that_edits_a_namelist_runs_every_segment`, `a_job_that_failed_before_any_commit_is_run_again`, `a_job_that_failed_after_a_commit_keeps_it_and_says_that_nothing_was_run`, `a_command_that_is_killed_at_the_very_end_returns_the_code_before_it_runs_the_job_again`. |
| Q24 | rerun: `a_loop_on_every_machine_of_a_cluster_runs_every_segment`, `a_machine_that_was_away_joins_the_next_run_and_does_not_pull_it_back`; journals: `a_machine_that_rejoins_with_fresh_leaves_the_running_jobs_journal_alone`. |
| Q25 | changed_inputs: `a_changed_program_standard_input_or_file_that_a_child_has_read_is_named`, `a_variable_a_removed_file_and_a_link_that_was_moved_while_the_job_ran_are_named_and_fresh_starts_anew`, `a_copy_of_a_runs_directory_is_not_resumed_into_the_original`. |
| Q26 | replaced_inputs: `an_open_input_that_is_replaced_is_read_on_in_its_old_version`, `an_open_input_that_is_edited_in_place_stops_the_restore_until_it_is_put_back`. |
| Q27 | files_at_random: `in_a_shared_folder`; files: `folders_links_modes_and_the_working_folder_come_back`, `hard_links_and_attributes_come_back`, `stores_to_mapped_files_are_undone`, `what_children_write_is_undone_too`, `ranks_write_parts_of_one_file_without_meeting`. |
| Q28 | files: `descriptors_keep_their_numbers_flags_offsets_and_contents`, `files_without_a_name_come_back_and_stay_shared`, `locks_are_held_again_and_locked_updates_happen_once`. |
| Q29 | outsiders: `history_files_may_be_compressed_moved_and_converted_as_soon_as_they_are_closed`, `lines_that_another_job_has_appended_stay_and_the_jobs_own_are_there_once`, `a_run_whose_snapshot_has_lost_bytes_to_an_edit_in_place_stops_and_offers_no_way_to_a_wrong_file`. |
| Q30 | journals: `a_restore_stops_if_only_the_records_are_gone`; undo_journal: `a_record_that_the_job_has_not_written_stops_the_rollback`; io_errors: `a_failed_sync_of_the_journal_restores_the_last_commit`; files: `a_full_disk_makes_the_program_wait_with_a_warning_and_costs_no_byte`. |
| Q31 | files: `a_thawed_rank_of_an_earlier_life_writes_nothing`, `a_thawed_rank_of_an_earlier_life_stores_nothing_to_a_mapped_file`; stale_writers: `a_thawed_rollback_does_not_cut_the_finished_file_back`. Late writes of an NFS client need `make test-nfs`. |
| Q32 | files_across_machines: `files_on_a_machines_own_disk_follow_their_rank`, `a_write_to_the_machines_disk_outside_the_working_directory_is_refused`, `a_machine_that_comes_back_is_cleaned_for_the_next_block`, `blocks_whose_own_files_have_one_name_stop_rather_than_share_a_machine`; replaced_inputs: `a_spare_with_a_stale_copy_is_passed_over_for_one_with_the_same_bytes`. |
| Q33 | io_errors: `a_run_outlasts_a_failure_of_each_call_that_an_agent_makes_on_its_disk`, `output_whose_sync_has_failed_is_written_again_before_anything_commits`, `an_error_that_stays_on_every_node_stops_the_run_which_resumes_once_it_is_gone`. |
| Q34 | storage: `the_scrub_finds_a_rotten_copy_and_has_it_repaired`, `a_commit_does_not_inherit_rot_from_the_one_before`, `with_both_holders_away_the_job_waits_for_one_and_takes_no_older_snapshot`, `a_whole_rack_can_be_lost`, `old_and_aborted_snapshots_are_collected`. |
| Q35 | archive: `a_second_run_on_the_same_archive_is_refused_while_the_first_lives`, `a_damaged_or_foreign_archive_is_refused_and_left_as_it_is`, `an_archive_that_is_behind_is_used_only_when_the_user_says_so`; storage: `a_full_archive_holds_up_no_commit_and_catches_up_when_there_is_room`. |
| Q36 | cluster: `every_first_member_of_etcd_is_destroyed_one_after_the_other`, `a_ledger_that_has_gone_back_in_time_is_not_believed`, `a_sites_etcd_is_used_and_its_outage_is_sat_out`; network: `a_coordinator_that_is_frozen_around_its_commit_and_thaws_deposed_changes_nothing`. |
| Q37 | streams: `lines_that_a_file_does_not_take_are_kept_and_the_exit_code_is_not_0`, `output_that_cannot_be_printed_is_not_lost_in_silence`; redone_output: `a_power_cut_takes_no_line_that_counts_as_printed`. |
| Q38 | children: `a_snapshot_that_waits_for_tee_names_it`, `detached_children_of_lost_work_are_killed_before_it_is_redone`, `a_child_that_prints_once_its_rank_is_gone_is_waited_for_and_named`; system_calls: `a_child_whose_calls_could_not_be_seen_is_refused_unless_it_is_excluded`. |
| Q39 | system_calls: `writes_by_inline_assembly_are_rolled_back_in_every_kind_of_thread`, `a_refusal_comes_at_the_call_and_names_the_rank_the_call_and_the_cure`; process_habits: `memory_shared_with_other_processes_is_refused_by_name`. |
| Q40 | process_state: `proc_shows_no_difference_after_a_restore_that_is_not_listed`, `a_rank_and_its_children_keep_the_host_name_on_another_machine`; process_habits: `a_restored_rank_and_its_scripts_find_it_under_its_old_ids`. |
| Q41 | mpis: `collectives_add_in_the_same_order`, `one_sided_calls_take_effect_once`, `files_written_with_mpi_io_end_the_same`, `threads_may_all_call_mpi_at_once`, `a_snapshot_may_fall_inside_init_and_finalize`, `what_cannot_be_protected_is_refused_with_the_cure`. |
| Q42 | channels: `a_slow_receiver_holds_its_senders_back_instead_of_growing`, `a_program_that_counts_on_buffering_does_not_hang_and_keeps_its_backlog_through_a_restore`; network: `reset_connections_and_lost_packets_cost_no_rollback`; storage: `a_record_that_the_disk_does_not_take_is_given_up`. |
| Q43 | memory: `ranks_that_fill_their_memory_wait_for_their_snapshots_with_a_warning`, `a_snapshot_that_cannot_fit_is_given_up_and_nothing_is_killed`; refusals: `more_ranks_than_fit`. |
| Q44 | groups: `messages_of_every_size_arrive_once_and_in_order_through_node_losses`, `scratch_memory_is_left_out_of_the_snapshots_that_a_program_asks_for_and_its_neighbours_are_not`. |
| Q45 | storage: `garbage_and_a_thousand_idlers_at_every_port_disturb_nothing`, `files_and_sockets_are_the_owners_alone_and_the_key_is_in_one_file`; ssh: `the_key_is_in_no_argument_environment_or_log_and_a_killed_command_takes_the_hosts_along`; identity: `a_sites_etcd_shows_nothing_of_the_job_and_what_others_write_there_is_not_believed`. |
| Q46 | security: `another_users_directory_is_refused_as_state_and_as_archive`, `a_link_is_followed_if_it_is_the_users_or_roots_and_not_if_another_user_made_it`, `a_restored_rank_writes_neither_through_a_colleagues_link_nor_into_their_file`. |
| Q47 | slurm: `the_job_script_runs_each_of_three_segments_once_through_requeues_and_leaves_no_directories`; ssh: `hosts_die_and_come_back_the_coordinators_too_and_not_a_line_repeats`, `ctrl_c_and_suspend_stop_every_host_and_the_same_command_resumes`. |
| Q48 | commands: `a_cap_on_writes_that_ten_minutes_would_break_is_warned_of_once`; the simulator: `the_automatic_interval_leaves_no_ten_minutes_without_a_commit`. |
| Q49 | getting_started: `the_tarball_works_anywhere_with_nothing_on_the_path_and_the_deb_holds_the_same`, `the_tutorials_commands_work_and_say_what_it_shows`. No test runs `make demo`. |

`make demo` was run by hand on the code as the third batch left it, in a minimal Debian 12.15 that `debootstrap` had just made. It was given `make`, the host's Rust 1.95 and the certificates for
fetching crates, and ran as root in a `chroot`, on the host's kernel. It installed its packages, built, and ended with identical files, in 21 minutes on four heavily loaded cores. `make test` was not run there.

## After slow machines, the archive's history and the late cut

| Build | Held | Broken | Void |
|---|---|---|---|
| 03b7a084 | 29 | 14 | 4 |
| 5496521c | 15 | 0 | 0 |
| 3908f1c8 | 18 | 0 | 0 |

Thirteen of the broken seeds were one needless stop, of an archiver of settled files beside the [archive's history](archive-history.md). The other came from the check, which knew a local node by the end of its
command line, and so could no longer kill one. That ending is back. No seed gave a wrong result. Trying the new features by hand found B987, B988 and B989, and app files that were split unlike `mpirun`'s.

## The last check of the fixes since 882756b8
All ran on a loaded machine.

| Check | Build | Result |
|---|---|---|
| An independent record of requests and answers | ca7f08d0 | 44 seeds, 350 faults and 174 restores. Three seeds were flagged, each through the check's own scene. It caught all 28 planted errors. Its limit for Q57 was widened from 15 to 60 s, after two delays of over 40 s |
| The same, with 12 new seeds | 5ab0f8d0 | Passed |
| 355 independent reproducers, five of them replaced as stale | 5ab0f8d0 | 351 held. The others are of B1130, B984 and B1186 |
| `make soak` | ca7f08d0 | **Failed** P17 alone: the journal grew ([B2031](bugs/bug-2031-journal-grows-with-each-name.md)) |
| The same, run to trace that | ca7f08d0 | **Failed** P17 alone: "rank memory KiB throughout grew from 12708 to 16432". That is not traced |
| `make test-nfs` | ca7f08d0 | 12 passed and **14 failed**: two by B96, two by B2050 and ten by B2051 |

## The last check of the changes since 6651ccef
All ran on a machine with a load of 100 to 300 on 32 cores, unless a row says otherwise.

| Check | Build | Result |
|---|---|---|
| An independent record of requests and answers, also with process trees, `--beside`, the proxy, `--store archive` and moved runs | b41065e5 | 51 runs, 508 faults, 261 restores and 776,780 messages showed no fault of cutline's. Two flags came from the check's own scene, which was corrected. It caught all 29 planted errors. Pauses, NFS, Slurm and ssh were not judged |
| 346 independent reproducers | b41065e5 | 319 held at once. Of the rest, five are known issues, one is B2830, five held on quieter cores or in a better set-up, and two are void as before. Fourteen were stale and their replacements hold, but five of those need `--if-taken redo` and so promise less |
| The whole generated product | b41065e5 | Of 1,599 cases none was wrong, and none was worse than recorded |
| 150 of them on a file server | b41065e5 | **Three were wrong** (B2831 and B2832, which 6651ccef has too), and four were lost |
| 248 new seeds of `wander.py` | b41065e5 | 246 held. One could not be saved ([B2833](bugs/bug-2833-other-hard-link-spoils-snapshots.md), still open), and one ran out of time and later held |
| `members.py`, 50 runs | b41065e5 | 38 were right, and **12 ran out of time**. Those were all right on quieter cores |
| 100,000 seeds of the simulator | b41065e5 | None failed, in 647,944 faults |
| `make soak` | b41065e5 | **Failed** P17 alone: a rank's memory grew ([B2748](bugs/bug-2748-ranks-grow-in-the-soak.md)) |
| The same, unchanged | ad4f4e0a | Passed, with 84 restores and 3,025 commits. The load kept the program to fewer names than usual |
| 27 of the 30 tests of `make test-nfs` | b41065e5 | 25 passed, and **two failed** ([B2810](bugs/bug-2810-late-lines-reach-the-set-aside-log.md)). B96's two did not run |
| LAMMPS and the coupled example under Slurm on MooseFS, through losses | b41065e5 | Both ended with the plain run's bits, and so did a moved and a copied run of LAMMPS |
| The record again, by a second tester, with 26 runs | a1bb21c2 | All held, through 341 faults and 160 restores. That tester found the new wait after SIGUSR1 in the check slightly milder, and four of the fourteen replacements milder |
| A reading of the last fixes | a1bb21c2 | **The fix of B2833 gave a wrong result,** and was taken back. The code is that of 1639db12 again |
| `make matrix`, and 55 more seeds of `wander.py` | a1bb21c2 | All 62 rows passed, and all seeds held |
| `make demo`, the wheel and an install from a local git URL | a1bb21c2 | Each carried a job through a loss to the plain run's result |
