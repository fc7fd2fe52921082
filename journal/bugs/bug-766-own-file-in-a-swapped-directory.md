# B766: After a power cut, the job's own file in a swapped directory passed for a delivery

**How it showed.** In the check of the promises (seed 71018), every resume after three power cuts stopped with 65: "another file was delivered under that name after the job had removed one". Nobody but the job had touched that directory.

**The cause.** One power cut is enough. The rank had read an old `d1/f2`, made a new `d0/f2`, and then swapped the two directories. The rollback looks for a waiting delivery at each path at which somebody else's file has been read,
and `d1/f2` now led to the new file. That had no note of its creation ([B121](bug-121-own-file-taken-for-a-delivery.md)), because nothing had been read under its name.

**The fix.** The note of such a read has the directory's identity, and a delivery is only suspected under a name, in that very directory, at which one has been read.

**The test** is `the_jobs_own_file_is_not_taken_for_a_delivery_because_its_directory_has_changed_places_with_an_inputs`, in `crates/node/files/tests/power_cuts`. It was made from the calls in that seed's record; the seed itself does not fix the timing.

**Cost.** One more look at that directory, for an open that waits for a sync anyway.

**Found by** the check of the promises.
