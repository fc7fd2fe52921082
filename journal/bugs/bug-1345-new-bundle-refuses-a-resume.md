# B1345: An install with another bundled MPI refused a suspended job's resume (fixed)

**Found by** independent testing of upgrades.

**How it showed.** A job with a swapped MPI was suspended, and a build with another MPICH was installed over the prefix. The same command gave 2: "`libmpi.so.12` has been changed". The new MPICH of [B1140](bug-1140-put-lands-in-another-window.md) would have done that to every such job of 882756b8.

**Cause.** All builds had their MPIs at one path, and a job counts its libraries among its inputs.

**Fix.** Each set of MPIs is installed in a folder that is named after its recipes, and none is overwritten. A small file names the one for new jobs. It is no symbolic link, since a wheel can hold none.

**Options.** Leaving the bundle out of the check would help only jobs of later builds, because a job keeps the build that started it.

**Cost.** The old MPIs take room until somebody removes them.

**Test.** `an_install_with_another_bundled_mpi_leaves_the_last_ones_files_as_they_are`. The tester's script copies the bundle from its old path, so it is stale for this layout.
