# B665: On a file server, ranks waited half a minute at each snapshot for each other's notes

**How it showed.** `pnetcdf_comes_out_the_same_on_a_network_file_system` took 60 or 150 s now and then, where 30 are usual, and twice ran out of time. Ranks were
"stuck in the kernel" for 30 s in one snapshot after another.

**Cause.** Their stacks showed it. Open MPI makes a lock file of one name at each `MPI_File_open`. Once a cut had fallen between its creation and another rank's open, that
rank took the name for one under which inputs may be delivered, and read all ranks' notes at each later open to find out. MooseFS can take 30 s over a file that another process
is writing. The next cut then came just there again.

**Fix.** With the journal on a file server the rank does not ask, and syncs its own note as it would for a delivery. The answer was otherwise needed only after a power cut under the
journal's own disk.

**Test.** That test, which meets it by chance. None forces it.

**Cost.** One sync for such an open, within the allowance that there was. Redone work still reads the others' notes when it finds a file changed.
