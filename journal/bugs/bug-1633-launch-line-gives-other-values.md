# B1633: Three launch lines gave ranks other values than Open MPI 5 does (fixed)

**Found by** independent testing of launching, against the real `mpirun`.

| Line | Cause | Now |
|---|---|---|
| `-x DT=900 a : -x DT b` gave `b` 900, and not the exported value | A bare `-x` was dropped, and the first program's value then shared | It is kept where the first program has another value |
| `-x DT=900 -x DT=450` gave the last value | Open MPI 4 takes the last, and 5 the first | Refused |
| A tab parted two arguments in an `--app` file | Open MPI parts words only at spaces | Refused |

**Cost.** Such a line of the second kind was right for Open MPI 4, and now needs one `-x` taken out.

**Tests.** The table in `tests/tests/launch/launch_lines.rs`, and the unit tests in `mpirun/mod.rs`.
