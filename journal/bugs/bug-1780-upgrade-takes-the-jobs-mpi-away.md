# B1780, B1781: An upgrade by dpkg or pip took a job's bundled MPI away (fixed)

**Found by** independent testing of upgrades.

**How it showed.** Open MPI 4 loads its plug-ins for MPI-IO at their first use. They were gone, `MPI_File_open` returned an error, and a model that did not look ended with 0 and no result.
A moved install did the same. After `pip install` of the wheel of `make dist`, no job of 882756b8 with a swapped MPI resumed (B1781).

**Cause.** The bundle's directory had got a number in its name, and package managers remove the old one. Nothing checked that it was still there.

**Fix.** The wheel and the .deb keep the name `lib/cutline/mpi`. A rank that is about to load plug-ins from a directory that is gone stops the job with 2, and names it.

**Cost.** One `stat` for each of Open MPI's frameworks. Jobs of 882756b8 have no such check.

**Tests.** `a_wheel_has_its_mpis_under_one_name_in_every_version`, and `tests/known-issues/fixed/b1780_moved_install_takes_the_plug_ins_away.py`, which follows the cure.
