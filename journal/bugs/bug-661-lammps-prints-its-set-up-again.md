# B661: A test took a line with a timing for a row of LAMMPS's table

**How it showed.** Once, at a load of 200, `lammps_survives_ten_node_losses_with_identical_thermo_output` found "create_atoms CPU = 0.103 seconds"
where the plain run has the row of step 350.

**Cause.** The test was wrong. Its first commit had come before LAMMPS had made its atoms. The redone work printed another time for that, and from
a line that differs cutline prints all lines again, as [docs/guides/output.md](../../docs/guides/output.md) says. The test knew of only one table.

**Fix.** A table also ends at that one line. If it comes again, the earlier rows must be the first of the later. The faults, their times and the comparison with the
plain run are the same.

**Test.** `models::rows_that_follow_a_repeated_set_up_count_once`.

**Cost.** None.

**Found by** the test suite under load.
