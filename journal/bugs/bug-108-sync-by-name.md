# B108: A file that was renamed away and back during a commit went unsynced

## How it showed
By reading, in the work that was set aside, from which the fix is taken. With the name hidden for one look, a committed result was empty
after a power cut.

## The cause
The agent found each file by name, synced the name, and checked the name afterwards. A name that was missing only in between counted as
synced.

## The fix
It syncs through the descriptor by which it has identified the file, or else syncs the whole file system.

## The test
`a_file_that_is_renamed_away_and_back_during_a_commit_is_synced` in `tests/tests/files/undo_journal.rs`.

## What it cost
Nothing.

**Found by** a developer, in the work that was set aside.
