# B2563: On MooseFS, a new job could not load a block at first (open)

Two new jobs of XIOS, on two nodes with a mount of MooseFS 3.0.117 each, warned at their start: "could not load block 1: File exists (os error 17); trying again".
They had no fault. Both were restored from the beginning, and ran on. The warning came just after the rollback of an own disk's journal. The cause was not traced.

**A likely cause, found later.** When two clients create one name at once, MooseFS 3.0 answers the slower one with `EEXIST`, even without `O_EXCL`. Three clients that opened 200 new names together got that 45 to 101 times each.
It made a node leave at its start, because it could not open the `--events` file. cutline now opens its own files and the user's event file a second time (`despite_a_rival`). The XIOS jobs have not been run again.
