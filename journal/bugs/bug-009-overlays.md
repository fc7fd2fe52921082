# B9: On an overlay, committed output was not synced and files were confused

## How it showed
In a container, a model wrote a scratch file, deleted it, and wrote its result. After a commit and a power cut the job ended with 0 and an
empty result. After a plain loss, `result.set-aside-2` was left behind.

## The cause
On an overlay a file was known by its inode number alone, and the disk below gives that to the next file at once. The note that the scratch
file was gone then stood for the result, which was left out of the commit's sync. On ext4 without file handles the time of birth was all
that told two files apart, and that is the same within a tick of the clock.

## The fix
An overlay's files are known by the handle that `name_to_handle_at` gives with `AT_HANDLE_FID`, from Linux 6.6 on. It stays when a file is
copied up.

Where there is no lasting identity the job is refused. ext4, XFS, F2FS and overlays need a handle. On other file systems without one, such
as FUSE, eight files are created and deleted to see whether an identity comes twice. The working directory and those of `--shared` and
`--local` are checked before the job starts. Any other place on the first four kinds is checked when a rank first changes something there.

Refusing every such FUSE file system would have refused `bindfs` over ext4. So where the journal lies on it too, nothing is refused, and
even a new file is pinned when the job deletes it. Its inode number then stays taken until the next commit, and so does its room.

Wherever an identity is given out again all the same, a commit no longer takes the note of a deletion on trust: it syncs a file that one of the noted names still leads to.

## The test
`tests/tests/files/overlays.rs`: a power cut after a commit, a rollback with an input in the lower layer, and both refusals. `a_file_that_has_been_given_a_deleted_ones_identity_is_synced` in `crates/node/undo/src/changes.rs`.

## What it cost
A job cannot write to an overlay before Linux 6.6, nor to those disks in a container that forbids `name_to_handle_at`. That includes `/tmp`.
The message names the cure.

## A script's file with a deleted one's number
On a `bindfs` that no check at the start had seen, the job deleted a scratch file, and a script's new log got its number. The job took the log for its own new file, which needs no record,
so a loss doubled what it appended. A process now forgets a new file when it deletes it, if there is neither a handle nor a pin. The test is
`a_log_that_has_been_given_a_deleted_scratch_files_inode_number_on_fuse_is_rolled_back`.

## The refusal
The same happened if the deleted file was older than the snapshot, where forgetting does not help. Refusing only the deletion would have left a script's deletion open. So the first change on a FUSE or SMB
file system that no check has seen is now refused, and the test above became `the_first_change_on_a_fuse_file_system_that_was_not_checked_is_refused`.

## The trial is gone
Eight files were a sample: a file system that reuses numbers after a delay passed. Now FUSE, SMB and unknown kinds are accepted only if they hold the journal, whose pins keep each deleted file's number taken. Where no pin can be made, the deletion is refused.
The test is `a_named_fuse_file_system_without_the_journal_is_refused_at_the_start`. Refusing all FUSE would have refused MooseFS.

A directory cannot be pinned. If the job wrote into a script's new directory with a deleted one's number, the rollback looked for those changes under the old name. Now the records are asked whether they know that number under a name that the job has changed,
and the write is refused unless the job has given it the new name (`recorder/reused.rs`, and `on_fuse_a_scripts_directory_with_the_number_of_one_that_the_job_has_deleted_is_refused`). That costs a listing of the journal for each directory and epoch.
At a name that the job has changed too, the rollback would move such a directory into the deleted one's place. So a deletion is recorded first, and the rollback stops with 65 if the directory holds anything without a record (`nor_is_a_scripts_directory_moved_into_the_place_of_that_one`).

**The limit.** A script can itself delete one of the job's files that has no pin, and make another that gets its number. The names, numbers and bytes are then exactly those that `mv` and a rewrite in place would have left, so nothing can tell the two apart.
A script may do that on any file system, and it has the same outcome here: the stop for taken files, and copies of all bytes that no receipt proves. Pinning every file for good would make `gzip` refuse finished output.

**Found by** the review of the rollback, at 493d1ef.
