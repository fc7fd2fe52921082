# B14: After a purge of old scratch files, commits could not be restored

## How it showed
A purge removed only files that were older than the last two snapshots. The next snapshot committed, and the next loss ended the run with
65.

## The cause
The note that a block runs under a journal was written once for each incarnation, and its absence stands for a deleted journal.

## The fix
Each snapshot renews the times of the journal's lasting files. It does not make a missing one again, which would hide a deletion.

## The test
`a_purge_of_files_that_are_older_than_the_last_commit_costs_nothing` in `crates/node/files/tests/lost_records`.

## What it cost
Seven system calls for each journal, block and snapshot.

**Found by** the review of the rollback beside other programs, at 493d1ef.
