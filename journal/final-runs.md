# The long checks, after snapshots and rollbacks were rewritten

All ran on one machine of 32 cores, at a load of 60 to 190, so no time here says anything about speed. The pages of the bugs have the runs that traced them.

## Real programs

Each ran on three local nodes and a spare, with a snapshot due every second. At a random moment within 1.5 s of a fresh commit, a random working node was killed and its store deleted, and a new spare was started.
Every file then had to equal that of plain `mpirun`, with none left over. The programs are Debian 12's, with Open MPI 4.1.4; MITgcm was built from its source. The files lay on an ext4 in memory.

| Program | Case | Files | Compared by less than all their bytes |
|---|---|---|---|
| MITgcm ad2021c8d | The three coupled programs of [mitgcm.md](mitgcm.md), ten days | 8,051 | Two logs, without their timing lines |
| LAMMPS 20220106 | `melt` on four ranks, with dumps, MPI-IO and restart files | 250 | The log and standard output, by the thermodynamic table to 17 digits |
| LAMMPS, large | 1.8 million atoms | 4 | Likewise |
| GROMACS 2022.5 | Water with PME, four ranks, 10,000 steps | 13 | The log, by its energies; the last checkpoint, by step, box, positions and velocities. The clock picks the step of the one before, which was left out |
| OpenFOAM 1912 | `damBreak`, four ranks | 5,471 | Standard output, by the solver's lines |
| NetCDF-4 | Four ranks write shared files, with compression and a sum that is updated in place | 10 | None |
| PnetCDF | Collective writes; independent writes over fill values | 7 | None |
| mpi4py | Four ranks with 320 to 560 MB of arrays; MPI-IO, netCDF4, SQLite, a mapped file, and `tar` and `gzip` as children | 174 | None |

Every run that ended did so with 0 and the plain run's data. The table gives the restores, and an empty cell was not run. A first collated run was stopped at its start, to free the machine.

| Run | 984b7dc8 | 040ba168 |
|---|---|---|
| MITgcm | 12 | 12 |
| LAMMPS, GROMACS, OpenFOAM, NetCDF-4, mpi4py | 6 each | 6 each |
| Large LAMMPS, and both kinds of PnetCDF | 4 each | 4 each |
| OpenFOAM, collated, and purging old times | | 6 |
| NetCDF-4, each rank under `timeout` and `bash`, and piped to `cat` | 6 | 6 |
| GROMACS, likewise | 6 | |
| LAMMPS and mpi4py, with frozen nodes too, and for LAMMPS two suspensions | 6 each | |
| NetCDF-4, suspended by 4b149fb3, resumed after an install over it, and then two losses | 3 | 3 |
| LAMMPS, likewise | 3 | |

On 984b7dc8, OpenFOAM's standard output failed the comparison, because three stretches of lines came twice. It prints its run time at each step, so redone work prints other lines, and cutline said each time that lines may repeat. None was missing.
On 040ba168 it ran with `--output committed`, and the solver's lines were the plain run's.
The collated run failed the comparison in 30 files, whose headers hold the run's directory. So did a second plain run. Without that path, all 77 files were the same as that run's.

## The suites

| What | Commit | Result |
|---|---|---|
| The demo's script, on a release build | 984b7dc8 | Passed |
| 100,000 seeds: 50,000 from 9,000,000, and 25,000 each from 1,009,000,000 and 2,009,000,000 | 984b7dc8 | **Three failed**, by [B1035](bugs/1035-drain-restores-for-ever.md) |
| `nfs.rs`, 14 tests | 984b7dc8; the last two on 2bfb909e | **One failed**, by [B1036](bugs/1036-stale-pages-stop-a-restore-on-nfs.md). Following that up found [B1038](bugs/1038-stale-pages-saved-as-old-bytes.md) and [B1039](bugs/1039-placeholder-of-a-pin-counts-as-a-name.md) |
| `nfs_late_requests.rs`, 10 tests | 7db555bd | Passed |
| The four new NFS tests of B1036 and B1038 | 7db555bd | Three passed. The one with a large file **failed** by B1039, and has not been run since that fix |
| The test of B1039, and the one that had failed by B1036 | With all four fixes | Passed |
| `many_clients.rs`, the rest of `make test-nfs` | 984b7dc8 | No verdict. It was stopped after eight minutes, because of a bug in the tests' MooseFS that a88756a5 mends |
| The same 100,000 seeds | 53c2cee6, whose protocol and simulator are those of 040ba168 | Passed |
| `make soak` | 984b7dc8 | **Failed** P17 alone, by [B1040](bugs/1040-ranks-grow-steadily-in-the-soak.md), which is open. The messages, output and files were right through 84 restores and 3,025 commits |
| The 11 cases on launching, operating and slow machines | 984b7dc8 | **One broke**, by [B1037](bugs/1037-copy-starves-the-ledger-on-a-slow-disk.md), which is open |
| The 193 reproducers of B1 to B103, with `CUTLINE_IF_TAKEN=redo` | 984b7dc8 | 184 held, **two broke** and seven were void |

In the NFS test that failed, two snapshots were also given up during redone work, with "could not use the undo journal: operation interrupted". The third committed. That was not traced.

| Reproducer | As it came | Why |
|---|---|---|
| B4, `directory_archived_twice.py files` | Broken | Expected with `redo`. All four cases of B4 held with the default |
| B34, `batch_host_dies.py` | Broken | The program had ended, with all its lines, and `AFTER` had run. Slurm still had the job as running after the script's 60 s, [as once before](promise-checks.md) under load |
| B6, three cases | Void | They need a child to abort a snapshot, and children are now saved |
| B10 | Void | It looks for the journal in `--dir`. A copy that looks in the working directory held |
| B65, `rollback_deletes_through_link.py` | Void | Its other user waits for a deletion, and the rollback now renames first. A copy that waits for either held |
| B35, `chain_marks_unsynced_work_as_done.py` | Void | Its second segment had not begun after 60 s; the cause is not known. It held alone |
| B73, `hung_disk.py` | Void | The drain that sets it up did not move the rank to the spare that it wants; the cause is not known |
