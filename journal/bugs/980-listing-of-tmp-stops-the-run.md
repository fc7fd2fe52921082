# B980: A job that lists `/tmp` stops after a power cut (partly fixed)

**How it showed.** A model's child listed `/tmp` at every step. After a power cut the run stopped with 65, and named cutline's own
link there as changed. On FUSE, ranks that each renamed a temporary file onto one name rolled back with no fault.

**Cause.** After [lost notes](../lost-notes-of-reads.md), any change in a listed directory is one that the lost work may have seen.
The rollbacks on FUSE were not traced; the error is "No such file" for the temporary name.

**Fix.** Listings leave out the job's temporary directory and the links to it, and a change of those names counts as cutline's own. The test is `a_listing_of_tmp_does_not_show_cutlines_own_link`, which has no power cut.

**Left open.** The rollbacks on FUSE. A stranger's file in `/tmp` has to stop the run.
