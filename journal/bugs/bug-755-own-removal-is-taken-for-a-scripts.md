# B755: A job that had removed a file of its own was stopped for a script that did not exist

**How it showed.** `files_at_random::in_a_folder_that_is_shared_unawares` stopped with 65 soon after a restore: a rank "has made a file again that a script had taken from the lost work,
and now finds X with the same bytes for the second time". No script was running. On fast cores that happened in about one run of five, and never in some forty on busy ones. With its faults some steps later,
`with_the_journal_on_another_file_system` stopped so too. Both had failed in one run of CI whose output was lost, so it is likely, and not proven, that this or [B756](bug-756-input-never-got-its-hash.md) was the cause.

**Cause.** The stop of [B138](bug-138-answer-to-a-repeated-request.md) needs two signs, and both could be false.

- A file that the lost work had made counted as taken if it was no longer under its name, unless a note said that it had been deleted. That note is written only for a file
  that is new in the epoch and has one link. So it was enough for the job to remove a file after a cut, or one with two names, or to rename a directory and make another.
- A file counted as somebody else's unless the lists of outputs had its size and time. They have those from a moment after the cut, and a rollback brings back the earlier ones.

**Fix.** The note of a changed name says which file or directory loses it. A file has been taken only if it is missing from a name that the job has left it, below directories that the job has not moved.
And a file on a local disk that was born and last written before the restore is no answer to a request that was repeated after it. That also covers a power cut, which can lose a new file by itself.

**Tests.** `a_file_that_the_lost_work_has_itself_removed_or_moved_does_not_count_as_taken` and `a_file_from_before_the_restore_is_no_answer_to_a_repeated_request`, in `redone_inputs`.

**Cost.** Up to ten bytes in a note. B138 goes unnoticed if the lost work has renamed the directory from which the script took its request.

**Found by** the test suite.
