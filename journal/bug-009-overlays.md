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
`tests/tests/overlays.rs`: a power cut after a commit, a rollback with an input in the lower layer, and both refusals. `a_file_that_has_been_given_a_deleted_ones_identity_is_synced` in `crates/undo/src/changes.rs`.

## What it cost
A job cannot write to an overlay before Linux 6.6, nor to those disks in a container that forbids `name_to_handle_at`. That includes `/tmp`.
The message names the cure.

## What is left open
A FUSE or SMB file system that reuses inode numbers is not noticed if it does so only after a delay, or if the job writes there outside the
directories that are checked at the start.
A directory cannot be pinned, so on FUSE a new one may still get a deleted one's identity. The test of random changes cannot be run on
`bindfs`, whose own `.fuse_hidden` files it takes for differences. Six scenarios with a loss on `bindfs`, in which the job deleted files or directories and made others, all
ended with the right files, so there is no test that shows what is left.
