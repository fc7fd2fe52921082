# B665: On a file server, ranks waited half a minute at each snapshot for each other's notes

**How it showed.** `pnetcdf_comes_out_the_same_on_a_network_file_system` took 60 or 150 s now and then, where 30 are usual, and twice ran out of time. Ranks were
"stuck in the kernel" for 30 s in one snapshot after another.

**Cause.** Their stacks showed it. Open MPI makes a lock file of one name at each `MPI_File_open`. Once a cut had fallen between its creation and another rank's open, that
rank took the name for one under which inputs may be delivered, and read all ranks' notes at each later open to find out. MooseFS can take 30 s over a file that another process
is writing. The next cut then came just there again.

**Fix.** With the journal on a file server the rank does not ask, and notes and syncs the open as it would a delivery's.

**Test.** That test, which meets it by chance. None forces it.

**Cost.** One sync for each such open, outside the allowance for syncs. Redone work still reads the others' notes when it finds a file changed.

**What that broke.** If the file server is itself one of the job's machines and loses power, a rollback goes by that note. It then took the job's own file for a delivery, and stopped with 65.
So the rank now reads the one record that says which file the job's last call has left at that name. That takes a few requests, and spares the sync. The case is
`b665_own_file_is_taken_for_a_delivery.py`, on a journal that it has edited to look as after such a power cut.

**Left open.** A file that is opened before its maker has recorded that, or after the name has changed again, still passes for a delivery.

**The agent met the same wait.** After a restore, the check at each cut read the notes, receipts and logs of reads that ranks on another client were writing. Each
could cost 30 s, and `fortran_units_come_back_on_a_network_file_system` once had no commit for 60 s. On FUSE the check now leaves the logs since the cut unread, and takes a
file's size at the cut from its record. It reads them all only before it would stop the run. Reading with `O_DIRECT` and asking again from other threads was tried first.
It did not help: all attempts ended with the first, and together they held up the whole mount.

**Found by** the test suite.

**It came back with the stop at a second delivery.** After a restore, a rank asks whether each new version of a file is the job's own. For a log that it had last written before the commit, it read all ranks' notes, and
`fortran_units_come_back_on_a_network_file_system` ran out of time in waits of 30 s. The rank now looks at the list of the job's files first, which gives the same answer. Another program's file still costs the notes.
