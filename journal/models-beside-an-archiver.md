# Two real models through ten node losses, beside an archiver

Both were built outside this repository, with gfortran 12.2 and Open MPI 4.1.4.

- **MITgcm** (commit 1827555eb), the coupled case of [mitgcm.md](mitgcm.md), for twelve model days: three ranks on three local nodes, and 9,391 files.
- **WRF** 4.3.3, `em_quarter_ss` with distributed memory and netCDF 4.9.0 in its HDF5 format, for 150 model minutes: four ranks on two local
  nodes, and 68 files. A history file stays open for three frames, and a restart file is written every half hour.

A snapshot was due every two seconds. Ten times, at a random moment within two seconds of a fresh commit, a random working node was
killed and its store deleted, and a new spare was started. All files were on one local ext4 disk.

The archiver took a shared lock on each history file and read it. Then it moved a third of them away, compressed a third in place with `gzip`,
and compressed the rest into another directory and deleted them. The *eager* one looked twenty times a second, and took a file for finished as
labs' scripts do: WRF's once the next existed, and MITgcm's once its `.meta` did. The other took what `cutline files --settled` listed.

Every copy of every file, in the run's directory or the archive, had to equal plain `mpirun`'s, apart from the timings in the models' logs.

| cutline at | Model | Archiver | Exit code | Files taken | Of those, taken again after a rollback | Wrong, missing or left over |
|---|---|---|---|---|---|---|
| 88ceba7, with the fixes of 5efb49c | WRF | eager | 0 | 70 | 20 | none |
| | WRF | settled | 0 | 51 | 0 | none |
| | MITgcm | eager | 0 | 2,640 | 408 | none |
| | MITgcm | settled | 0 | 2,232 | 0 | none |
| 0217128, with the fix of 34de6ce; other moments | WRF | eager | 0 | 71 | 21 | none |
| | MITgcm | eager | 0 | 2,715 | 483 | none |

The times say nothing, since the machine had a load of 50 to 110 on 32 cores. The history files were a few megabytes each, so these runs do not
try the [limits](../docs/reference/files.md#limits) that larger ones meet.

## What failed on the way
- With the first design of the rollback, WRF and the eager archiver stopped with 65 at the second loss.
- With a draft of the second, WRF stopped with 65 at the fourth loss and MITgcm at the seventh, and each archive got a half-written file. The
  rollback had put the half-written file back *before* it removed the later one whose existence told the archiver that it was finished. And
  when the archiver then deleted it, the rank could not open it again. A rollback now removes new names first, and is repeated in the second case.
