# B980: A job that lists `/tmp` stops after a power cut (open)

**How it showed.** A model's child listed `/tmp` at every step. After a power cut the run stopped with 65, and named cutline's own
link there as changed. On FUSE, ranks that each renamed a temporary file onto one name rolled back with no fault.

**Cause.** After [lost notes](lost-notes-of-reads.md), any change in a listed directory is one that the lost work may have seen.

**The rollbacks on FUSE are fixed.** A rename opens the file that it is about to replace. If another rank replaces that first, FUSE answers every further call on it with "No such file", which passed for a fault of the journal.
A call that names a path now begins again, up to 100 times. That delays the report of a journal that has really gone by 20 ms. The case is `fixed/b980_renames_onto_one_name_roll_back.py`.

**Left open.** cutline's own link could be hidden from listings. A stranger's file there has to stop the run.
