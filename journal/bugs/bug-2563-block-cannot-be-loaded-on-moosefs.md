# B2563: On MooseFS, a new job could not load a block at first (open)

Two new jobs of XIOS, on two nodes with a mount of MooseFS 3.0.117 each, warned at their start: "could not load block 1: File exists (os error 17); trying again".
They had no fault. Both were restored from the beginning, and ran on. The warning came just after the rollback of an own disk's journal. The cause was not traced.
