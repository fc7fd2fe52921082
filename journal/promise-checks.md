# The promises, checked again after the fixes

The check runs an MPI program under seeded random faults, records what it sends, receives, prints and writes, and holds that record
against the frozen list of promises. It was run and extended without reading the fixes. The machine was heavily loaded: 80 to 200
runnable processes on 32 cores.

**No seed ended with exit code 0 and a wrong message, result or final file.** But eleven findings break a promise, and five of them
leave a run that cannot go on by itself. This page says what was found at the commits below, not what has been fixed since.

## Runs

| Check | Commit | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | 7952d32 | 27001-27073 | 20 | 59 | 11 | 3 | 448 | 163 |
| Extended | 7952d32 | 28001-28031 | 13 | 25 | 3 | 3 | 150 | 66 |
| Extended, no spool | 7952d32 | 28101-28120 | 7 | 18 | 0 | 2 | 140 | 59 |
| Unchanged | fceef45 | 27101-27127 | 17 | 23 | 2 | 2 | 206 | 89 |
| Extended, no spool | fceef45 | 28201-28258 | 17 | 53 | 0 | 5 | 341 | 160 |
| Unchanged, after the last fix | 974a317 | 27201-27234 | 8 | 29 | 4 | 1 | 291 | 117 |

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
- **A second allocation,** beside a live one or at the same moment. Two scripted seeds at 7952d32 (28500, 28502) also thawed an allocation
  after another had taken its archive. The job came out right in both; one repeated two lines, in a file into which both commands printed.
- **Other directories.** The command is typed in an empty directory, in a copy and with another `--wdir`, and elsewhere after exit code 0.
- **Another user** tries to read the state, gives commands, and sends garbage to every port. No links are planted.

At 493d1ef the extension shows B21, B23 and B25. It has no forged records of its own, so its other verdicts have not been seen to fail on purpose.

## Findings, worst first
In this order they are B121 (fixed), B122, B119, B137 (fixed), B123 twice, B118, B124 twice, and B120 twice; see [the list of bugs](README.md#bugs).

| | What happens | Promises | Seen | At 493d1ef |
|---|---|---|---|---|
| 1 | After a power cut, redone work takes Open MPI's own `NAME.locktest.N` for a delivered input, and stops with 65. In the seed it did so at each of about 20 resumes. It needs only MPI-IO and a power cut. | P14, Q8 | 27101 at fceef45; 1 of 24 aimed tries | Not run; the stop is new with B21 |
| 2 | A machine is frozen while a job with an archive suspends, and thaws after the others have been started again. The job then waits, saying that etcd has lost the disks of all members, though none was lost. The archive is whole. | P14, Q8 | 27126 at fceef45; 3 of 3 aimed tries | 2 of 3 |
| 3 | A member of etcd restarts, the leader removes it, and the leader's machine is destroyed just then. No leader is elected again. | P14, P8 | 27042 at 7952d32; 3 of 6 aimed tries at fceef45 | 3 of 3 |
| 4 | A model reads and deletes files that a script delivers. One that it consumed after the cut of a snapshot that did not commit never comes again, and the job waits for it in silence. | P20, P14 | 28004, 28011, 28014 at 7952d32; 4 of 6 aimed tries at fceef45 | Hangs too |
| 5 | A script removes a history file while a restore is under way. The run stops with 65 at every try, and only `--fresh` is offered. | P20, P14 | 28248 at fceef45, once | Not tried |
| 6 | Beside such a script a resume stopped with 65 and advised `--fresh`. The next command resumed the job, and it ended right. | P20, Q29 | 28229 at fceef45, once | Not tried |
| 7 | After a power cut just at the job's end, the next command returns 0 but leaves the journal in the working directory. The list of settled files may be empty. | Q17, Q16 | 27009, 27053 at 7952d32; 2 of 2 aimed tries | 3 of 3 |
| 8 | Short copies that a script takes between a power cut and the resume are not named. The files are made again, whole. | Q29 | 28232 at fceef45 | Not tried |
| 9 | On own disks, a settled file that was taken and came back with a restore is not listed at the end. | Q16 | 28119 at 7952d32, 28207 at fceef45 | Not tried |
| 10 | `verify` gives 65 for a healthy job while its nodes are joining for a resume. This is a matter of timing. | Q5 | 28011 at 7952d32, 28227 at fceef45 | Not tried |
| 11 | A coordinator that was given up for a hung disk writes `snapshot_started` with its old number when the disk comes back. | Q1 | 28103 at 7952d32 | Not tried |

## Other runs

| What | Commit | Result |
|---|---|---|
| The simulator: seeds 7,000,000 to 7,099,999, and the eight exhaustive searches | 6ee74f4 | No seed failed; 3,720,510 states passed |
| `make test-nfs` | fceef45 | 14 of 15 passed. The other is [B96](bug-096-first-write-on-a-file-server.md) |
| `files_at_random on_machines_own_disks`, under load | After the fixes of B135 to B139 | 25 of 25 passed. One earlier run had failed after 192 s; its output was lost, and it is not explained |
| `make soak` | 974a317 | Passed: 84 restores and 3,214 commits |
| GROMACS and OpenFOAM, through two or three restores | 7952d32 | OpenFOAM's files were the plain run's. So were GROMACS's, but for its log and two checkpoints, whose differences were not examined |

## Repeats of the tests that had failed now and then
Three to twelve tests at a time shared four cores of a busy machine. The aim was 200 runs of each of the first three, and only one reached it.

| Test | Runs | Result |
|---|---|---|
| `whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest` | 143, and 200 after [B315](bug-315-rename-moves-another-file.md) | Two failures before the fix, and none after |
| chaos `files_on_the_machines_own_disks...` | 161, before B312 to B315 and most other fixes of this batch | All passed. [B114](bug-114-backup-across-a-commit.md) can still fail it, if a commit overtakes its `cp` |
| `mpi_io_comes_out_the_same` | 12, at 100 s each | All passed |
| `remembered_ids...`, the purged records, the old copy of `--dir`, the copy of a run's directory | 44 each | All passed. Their earlier failures are not explained |
| `through_power_cuts` | 11, and 4 with seed 7121 | One ran out of its 180 s on a saturated disk, a second before the job ended. Its earlier failures are not explained |
| `files_at_random` with 10 to 24 faults at other times | About 45 | It found B312, B313 and B314. With seed 324583, lost work between power cuts printed a wrong sum and the redone work the right one, which is **not explained**. Rollbacks often warn of other programs' bytes or files where there are none |
| 243 system tests, with the test's process stopped for up to 0.8 s at random | 1 each | One ran out of its 180 s while it was still advancing |

## The second batch of fixes
The check was run, and extended anew, by one who had not read the fixes. The machine was heavily loaded, and the disks' images lay in memory: a power cut still dropped
what was not synced, but syncs were quick. **No seed ended with exit code 0 and a wrong message, result or final file.**

| Check | Commit | Seeds | Minutes | Held | Void | Broken | Faults | Restores |
|---|---|---|---|---|---|---|---|---|
| Unchanged | 26e3379 | 41001-41047 | 20 | 26 | 4 | 17 | 207 | 139 |
| Extended, as a trial | af42669 | 40201-40219 | 7 | 15 | 0 | 4 | 91 | 34 |
| Unchanged | c911aaa | 42001-42022 | 20 | 19 | 2 | 1 | 126 | 49 |
| Extended | c911aaa | 43001-43041 | 20 | 35 | 1 | 5 | 256 | 88 |
| Unchanged, before B496 and B497 | 8480585 | 44001-44032 | 14 | 27 | 4 | 1 | 239 | 89 |

- The 17 are one bug, a false stop after a power cut that a new fix had brought ([B121](bug-121-own-file-taken-for-a-delivery.md)). Nine of them were printed as void, because
  the check cannot `stat` some links in a journal. Four more scripted seeds at 26e3379 were broken by that, B79, B80 and B122, before their fixes.
- At c911aaa the unchanged check found [B490](bug-490-stale-files-listed-at-the-end.md), which is partly fixed. The extension found B491 to B494, which are open. The last run found B499.
- At af42669 short copies from an own disk that was then destroyed were not named (40211). That is part of B1.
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
| `a_cluster_whose_machines_have_new_files...` | [B155](bug-155-test-joined-two-files.md) |
