# MITgcm's coupled case through twelve node losses

MITgcm (commit 1827555eb, August 2026), `cpl_aim+ocn`: a coupler, an ocean and an atmosphere as three executables,
built outside this repository with gfortran and Open MPI 4.1.4. It was lengthened to ten model days, with field
output every 12 model hours and the alternating restart files, which are rewritten in place, every 6.

cutline at 6cf01d6, three local nodes and a spare, a snapshot every second. Twelve times, at a random moment within
1.2 s of a fresh commit, a random working node was killed and its store deleted, and a new spare was started.

| | |
|---|---|
| Files compared with plain `mpirun`'s | 8,014 |
| Identical | 8,012 |
| The other two | `STDOUT.0000` of ocean and atmosphere, which differ only in their timing lines |
| Left over | none |

It passed at the first attempt. The times say little: the machine was shared, with a load of 40-58 on 32 cores, and
commits took 0.7-2.4 s there.

## Again, on later code
The same case and the same faults, built afresh. Each passed at the first attempt.

| cutline at | Node losses | Files compared | Identical | Differing only in timing lines | Left over |
|---|---|---|---|---|---|
| ed235e7 | 12 | 8,051 | 8,049 | the two `STDOUT.0000` | none |
| 051ab22 | 12 | 8,051 | 8,049 | the two `STDOUT.0000` | none |

The count includes the inputs. The plain run took 37 s and these 57 and 52 s, all on a busy machine.
