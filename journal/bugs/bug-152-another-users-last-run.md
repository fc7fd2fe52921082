# B152: In a directory for everybody, another user's note of their last run counted as ours

**How it showed.** In a review of [B38](bug-038-chain-without-its-files.md). In a working directory such as `/tmp`, only
the owner can set an attribute, so the note was the file `.cutline.last-run`, with one name for all users. The next user's
job believed where that said its blocks had ended, and could not replace it.

**Cause.** The note's owner was not checked.

**Fix.** In a sticky directory the file's name has the user's number, and it counts only if it is that user's. The
attribute counts there only for the directory's owner. Anything but a regular file is ignored, in any directory.

**Test.** `in_a_directory_for_everybody_another_users_notes_do_not_count` in `earlier_runs.rs`.

**A second mend.** Another user who took that name first kept the note from being written, so the next segment could start on the wrong machine. A name is then drawn at random, and
found again by its owner. The test is `nor_can_another_user_keep_the_notes_from_being_written`.

**Found by** a review of the fix of B38.
