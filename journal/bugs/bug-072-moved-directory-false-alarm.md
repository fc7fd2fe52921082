# B72: A directory that a rollback moved back raised a false alarm

## How it showed
After two losses a job stopped with 65 for a file "removed from outside", which nobody had touched. `files_at_random` met it with seed 1103.

## The cause
The watch on finished files goes by path. A rollback moved a directory back and left the marks below its old path as they were, so the job's
repeated creation of such a file looked like a sign that somebody had removed it.

## The fix
Before a rollback moves a directory, it marks the watched files that are in it as awaited. Those that are back at their paths at the end are
watched again.

## The test
`a_directory_that_a_rollback_moves_back_is_not_taken_for_a_removal_of_its_files` in `crates/node/files/tests/rollback.rs`.

## What it cost
Nothing.

## What is left open
By reading, one rank's creation of a watched name can race with another's renaming of its directory. That would give a needless restore or
stop, and no wrong result.

**Found by** the review of the rollback, at 493d1ef.
