# B10: A repeated rollback turned another writer's lines into zeros

## How it showed
A script appended to the job's log. A rollback was killed during its last syncs. After the next one the script's line was 16 zero bytes,
with exit code 0.

## The cause
The mark that the job's lines have been taken out was looked for in the last epoch. The first attempt had added an epoch by pinning the
restored files, so the second found no mark, and applied the old offsets to the new log.

## The fix
The saved lines and their mark are looked for in every epoch that is being undone.

## The test
`a_rollback_that_is_repeated_just_before_its_end_keeps_another_writers_lines` in `crates/node/undo/tests/interruptions.rs`.

## What it cost
Nothing.

**Found by** the review of the rollback, at 493d1ef.
