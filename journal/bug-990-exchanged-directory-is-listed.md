# B990: Redone work lists a directory that a script has exchanged (open)

**How it showed.** Lost work renames `in` away and back, and lists it. The redone work skips the renames, two snapshots commit, and a script runs `mv in aside; mv other in`.
The listing is then of the other directory, and the exit code is 0. It takes no power cut. `redone_uses::nor_is_another_link_or_directory_at_a_name_that_the_job_has_moved` has failed once
in that way, probably because the note of the listing had survived its power cut.

**Cause.** By reading: `as_before` in `input_replay/listed.rs` takes every entry below a name that the job has changed for the job's own.

**Left open.** A listing's note has no identity of its directory. With one, a directory that the job has neither made nor moved there could stop the run.
