# B1630: A job of 882756b8 with a swapped MPI did not resume under a clean new install (fixed)

**Found by** independent testing of upgrades.

**How it showed.** The new install lay at another path, or had replaced the old one. The command returned 2, and advised rebuilding the program.

**Cause.** Installs now keep their MPIs in `lib/cutline/mpi-NUMBER`. 882756b8 looks for `lib/cutline/mpi` beside the command that has handed over to it.

**Fix.** An install has a small tree, `lib/cutline/882756b8`, with a link of that name and a script that runs the real command. Where there is no `mpi`, that release is told that the script has handed over.
A wheel has no links, and keeps the old name.

**Options.** A link or a directory named `mpi` in every install would collide with the old one's when a tree is copied over it.

**Cost.** In such an install, a handover first asks the job's build for its version.

**Tests.** The unit test in `handover/mod.rs`, and `an_install_with_another_bundled_mpi_leaves_the_last_ones_files_as_they_are`. The whole resume was tried by hand, since the tests have no build of 882756b8.
