# B1390 and B1391: After a loss and a commit, the job's own change is hidden from it (fixed, never released)

**Who found it.** Independent testing of the fixes of [B990](bug-990-exchanged-directory-is-listed.md) and B1180.

**How it showed.** One rank polls a path while it waits for another. In the redone work the other changes it sooner, a commit follows, and the first is told so and looks. It got the old answer, with exit code 0:
the old mode after a `chmod` (B1390), or no file below a directory that the job had renamed (B1391).

**Cause.** The commit had dropped the record, so the change passed for a script's. Those fixes kept records only for some notes, on the guess that replaying a race is harmless. It is not: a rank that has polled more often in the lost work
has notes left over for a look that is no race.

**Fix.** Each commit keeps the names that the redone work has changed and the files that it has written, for as long as any note is due. An output is the job's whatever its mode.
Where records may be missing, all below a name that the job has changed is shown as it is: on a machine's own disks, for a look while the ranks cut, and after a commit that had no room for the list.

**Cost, counted and not timed.** While a note is due, one rank reads the epoch's records and notes at each commit, and writes the list anew. That has some 30 bytes for each name.
A note that is never redone, such as a look at a temporary name, keeps this up until the job ends. A script's `chmod` of the job's output is seen early, as it was before B1180.

**Test.** `the_jobs_own_changes_are_seen_after_the_commits_that_have_dropped_their_records`.
