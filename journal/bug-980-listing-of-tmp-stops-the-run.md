# B980: A job that lists `/tmp` stops after a power cut (open)

**How it showed.** A model's child listed `/tmp` at every step. After a power cut the run stopped with 65, and named cutline's own
link there as changed. On FUSE, ranks that each renamed a temporary file onto one name rolled back with no fault.

**Cause.** After [lost notes](lost-notes-of-reads.md), any change in a listed directory is one that the lost work may have seen.
The rollbacks on FUSE were not traced; the error is "No such file" for the temporary name.

**Left open.** cutline's own link could be hidden from listings. A stranger's file there has to stop the run.
