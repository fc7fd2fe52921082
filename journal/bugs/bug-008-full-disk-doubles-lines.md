# B8: A full disk made a later rollback double lines of a log

## How it showed
Two ranks appended to one log while its disk filled up. After room was made and a node was lost, the log had 533 lines in place of 400, with
exit code 0.

## The cause
The lines fitted into the log's last block, but the notes of where they went did not fit into theirs. That error was dropped, because the
note before the write covers one append that is under way. The next append overwrote that note, so the rollback kept the lines as somebody
else's. A lease that lapsed between a write and its note did the same. The note of a file's creation was dropped likewise, and that file was
then left behind as `NAME.set-aside-N`.

## The fix
A process keeps what it could not note. No append goes ahead before the last one is noted, and the first change to a file notes its creation
if that is still owed. Both wait for room as any change does.

## The test
`appends_that_could_not_be_noted_at_once_are_rolled_back` and `a_file_whose_creation_could_not_be_noted_at_once_is_rolled_back` in
`crates/node/undo/tests/interruptions.rs`.

## What it cost
Appends now wait for room a few lines sooner.

**Found by** the review of the rollback, at 493d1ef.
