# B980: A job that lists `/tmp` stops after a power cut (fixed unless it lists very often)

**How it showed.** A model's child listed `/tmp` at every step. After a power cut the run stopped with 65, and named cutline's own
link there as changed. On FUSE, ranks that each renamed a temporary file onto one name rolled back with no fault.

**Cause.** After [lost notes](../lost-notes-of-reads.md), any change in a listed directory is one that the lost work may have seen.

**The rollbacks on FUSE are fixed.** A rename opens the file that it is about to replace. If another rank replaces that first, FUSE answers every further call on it with "No such file", which passed for a fault of the journal.
A call that names a path now begins again, up to 100 times. That delays the report of a journal that has really gone by 20 ms. The case is `fixed/b980_renames_onto_one_name_roll_back.py`.

**Fix.** Listings are kept out of bursts, and have an allowance of their own. Within that each is synced, so none can be missing. The case is `fixed/b980_listing_of_tmp_stops_the_run.py`.
Hiding the new names from a listing that may have been made before was not taken: work that is in fact new would then miss a file that it has been told of.

**Cost, counted and not timed.** One sync for each of a rank's first 24 listings since its cut, and one more every 5 s. Its first listing of any directory takes one too, so a Python model starts with a hundred or so.

**Left open.** A rank that lists more often than that still stops at a new name, cutline's own link too. The case is `open/b980_busy_listing_of_tmp_stops_the_run.py`.
