# B990: All below a directory that the job has made or moved passes for its own (fixed for looks, listings and opens)

**Who found it.** A test of the project's that failed once, and then independent testing of the design of the file code.

**How it showed.** The model makes `month/` and polls for `month/ready`. After a loss it saw the flag early, with exit code 0. A redone listing of such a directory had a file too many or too few,
or was of another directory that a script had put in its place.

**Cause.** The job's own changes must not be replayed, since ranks come in any order. A change counted as the job's if the job had changed that name or any directory above it.

**Fix.** `input_replay/owners.rs` decides for looks, listings and opens, as the job's, somebody else's, or unknown. Each note has the entry at which its path ended, by the identity of the directory.

| The entry then and the entry now | Whose change |
|---|---|
| One has a file but no record, in a directory that the job has made | Somebody else's |
| One has a record | The job's |
| They are the same, or the job has changed no name on the way | Somebody else's |
| A directory on the way is not the one that the job has last put there | Somebody else's |
| Otherwise: the job has led the path into another directory | Unknown, and shown as it is |

That needs every record since the snapshot, so each commit of redone work keeps them: see [B1391](bug-1391-own-change-is-hidden-after-a-commit.md).

| Option | Why not |
|---|---|
| Replay the job's own names too | A rank would see a flag that its maker has yet to make again. |
| Go by the entry alone | A rank that is ahead may have moved in another directory, whose entries have no records. |
| Stop wherever the job has changed a directory on the way, as a fix that never shipped did | It stops the ordinary model that polls in a directory of its own. That fix also judged by times. |

**Cost, counted and not timed.** The first look at a path or open of it in an epoch takes about six more calls. A verdict in redone work also reads the records `placed`, and the findings of every loss.
New stops come only after a loss, where a script has removed or changed something that cannot be replayed, such as a large input in a directory that the job has moved.

**Sources.** The source of a rename, a link or a removal is somebody else's if its entry had no record then, is the same entry now, and has no record of the redone work's. Such a source is now hashed below a moved directory too.
The test is `a_scripts_change_that_cannot_be_hidden_does_not_pass_for_the_jobs`.

**Left open.** The last row, a machine's own disks, and looks while the ranks cut. Creations that fail, and the doubt after a power cut still go by the directories above a name. A name that has a record passes for the job's, although a script may have changed it since.

**Tests.** `what_lies_below_a_directory_that_the_job_has_made_is_not_therefore_its_own` and `nor_what_lies_below_one_that_it_has_moved`.

**Three more kinds are closed.** A file that a script has put into a new directory of the job's, and that the job only renames or removes, stops the run if it is missing or has other bytes.
Each rollback notes where it has left the directories that the lost work had moved, so an exchange shows before the redone work has moved them again. And an entry is followed into a directory that the rollback has made anew.
The tests are in `redone_answers`. The second also mends `nor_is_another_link_or_directory_at_a_name_that_the_job_has_moved`, which had ended with 0 and a wrong listing since listings are kept after a power cut.

**Own disks** now follow the same rules, also before the first commit and after a file was brought back. A new name on a spare [leaves no evidence](../own-disks.md#what-leaves-no-evidence).

**What is left** has no record to go by: a look while the ranks cut, and a directory that another rank has moved in earlier than it did. A stop there would hit jobs that are alone.

**The second and third hold for listings only.** With them in force for opens too, `at_random::in_a_shared_folder` once stopped a job that was alone, in the check for task farms. By reading, that check judges opens which are no longer due,
and no commit keeps the note of the directories up for those. That cause was not confirmed.

**A wrong listing, seen once.** `redone_uses::nor_what_lies_below_one_that_it_has_moved` once ended with 0 and the exchanged directory's listing. The first guess was that the lost listing counted as made during a cut.
That was wrong: a rank ends that state before its last word on the snapshot, and the test lists only after the commit. The test also asks for snapshots until a commit has removed its records, and so one can come during that removal.
It then finds the record of a name and not that of the last call there, and forgets which directory the job had put under it. `Handled::hold` and `Journal::is_exchanged` now read only from the floor on, and again if that has moved.
`a_snapshot_that_meets_half_removed_records_does_not_forget_where_the_job_has_put_a_directory` puts such records in place. The run that failed was not kept, so this cause is shown to be sufficient, and no more.

**Looks at a cut** were all in doubt, because a rank that has not cut yet may change a path, and the commit drops that record. Once all have cut, those records are still there. Each rank now compares the notes that it has made meanwhile
with the disk (`input_replay/at_cut.rs`). A note stays in doubt only if its answer has changed and the work before the snapshot has a record of that very entry or file, or of a name that has led the path elsewhere. On a file server the record alone counts.
That costs one read of the rank's new log in each snapshot, some calls for each such note, and none in the program's calls. Keeping all records of the last interval instead would have had every snapshot read them.
The test is `a_scripts_removal_does_not_pass_for_the_jobs_in_the_looks_of_a_cut`. Still missed is a script's change, within the moments of the cut, of a path that the job has itself changed in the interval before.

**Opens and looks after an exchange** now go by where the rollback has left the directory too, for as long as that use is still due. Commits keep that note up for just so long, which was the suspected cause of the false stop above.
The test is `a_file_in_a_directory_that_a_script_has_exchanged_since_the_rollback_is_read_as_it_was`.

**Why the rest stays.** In each row the redone look has another answer than its note, and the journal is the same in both histories.

| With a script | The job alone, which must go on | What would part them |
|---|---|---|
| It changes a name in directory D, which the job later moves to the path. This time another rank moves D there before the look. | D has had that name since before the job, and the other rank is early in the same way | A listing of D, and of all below it, at the snapshot. Nothing says then that D will be moved, so that is every directory, at each cut. |
| It removes or changes the job's new file in the moments of a cut | A rank that has not cut yet does that, a second time in the interval. Only its first change of a name has a record. | The order of all ranks' calls against the look: a shared counter in each call, which on a cluster is a round trip. |
| It changes a file on an own disk, and that machine dies | Another rank of that machine changes it | The dead disk's records. They would have to reach a second machine before each call returns. |

**The first row was partly wrong.** The script's change moves D's time. If that is later than the end of the rollback, and the job has changed no name in D since, the change is somebody else's and is hidden (`Journal::is_unexplained`).
The test is `a_scripts_change_in_a_directory_that_is_moved_in_early_does_not_pass_for_the_jobs`. The rule does not reach a change before the rollback, an edit in place, a file server, the time after the next commit, or a directory with names
that are excluded or that the job changes too. Going by the time of the cut was not built: it would hide a delivery that had been staged in D before the lost look.

The other two were not built. The nearest measured cost is that of a sync for each look, [6.8 s for 2,000 against 0.34 s](../lost-notes-of-reads.md#the-options).

**The case** for one of the kinds that are left is `open/b990_name_that_the_job_has_used_passes_for_its_own.py`. It is expected to fail.
