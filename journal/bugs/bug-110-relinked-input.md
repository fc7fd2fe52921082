# B110: An input that the job removed and linked again stopped a resume

## How it showed
`files_at_random` with seed 5006 once refused a resume for an input that "has been removed", though only the job had touched it.

## The cause
A snapshot looks at the inputs after the cut. One that the job had removed before the cut, and linked back just after it, stayed on the
list. The rollback rightly removed it again. A test that holds the agent's look back shows this; the run with that seed was not repeated.

## The fix
For the paths that may have been renamed lately, the snapshot asks the journal whether they led to a file at the cut. Those that did not are
left out of its record.

## The test
`an_input_that_the_job_removes_before_a_cut_and_links_again_after_it_does_not_stop_a_resume` in `tests/tests/files/undo_journal.rs`, and
`an_input_that_the_job_has_moved_away_at_the_cut_and_back_before_it_is_saved_is_not_missed` in `replaced_inputs.rs`.

## What it cost
One more `stat` for each directory with inputs, in each snapshot.

**Found by** the test suite.
