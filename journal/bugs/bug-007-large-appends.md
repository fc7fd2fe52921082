# B7: Large appends of several ranks were mixed

## How it showed
Four ranks appended records of 6 MiB to one file, each with one `write`. Most records held bytes of others, with no failure at all and exit
code 0. Threads that wrote or read such records through one descriptor fared the same.

## The cause
Every transfer was made in pieces of 2 MiB, so that a cut could come between them. The kernel keeps other calls out of the middle of one
that appends or uses a descriptor's offset, but not from between our pieces.

## The fix
An append (`O_APPEND` or `RWF_APPEND`, by `write`, `writev` or their kin) is made in one call. Any other long `read` or `write`, vectored or
not, first moves the descriptor's offset past its whole range in one step, makes its pieces at fixed offsets, and gives back what it has not
used. `sendfile`, `splice` and `copy_file_range` need nothing: the kernel refuses them an appending target, and does not keep them whole
either.

## The test
`large_appends_of_several_ranks_are_not_mixed` and `large_transfers_of_threads_that_share_a_descriptor_are_not_mixed` in
`tests/tests/files/undo_journal.rs`.

## What it cost
A rank cannot cut in the middle of an append, so a snapshot waits for a long one. Other long transfers make one or two more `lseek` calls.

## Overlapping writes
Two overlapping writes of over 2 MiB at fixed offsets, made at once with no lock, could still end mixed. On a local disk the kernel lets either one win whole. There,
a long write now has all its old bytes saved first, in pieces between which a cut may come, and is then made in one call. A file server promises no such thing, and keeps the
pieces. The test is `a_large_write_to_a_local_disk_is_made_in_one_call`. A snapshot now waits for such a write, as it does for an append.

## Signals through bytes
A write during which another rank had cut was always made again after a restore. If a third had seen those bytes before its own cut, and had answered by overwriting them, it got the
signal twice. On a local disk, a write is now made again only if the rollback undoes it, which is when it reaches beyond the file's recorded size. That size was then read before the
write, so no rank can have seen the write before its cut. If another rank has claimed the same bytes after its cut, or has [copied the file](bug-690-copy-lacks-a-raced-write.md), the snapshot is given up. Any other write is part of the snapshot.
The test is `a_write_that_another_rank_may_have_answered_is_not_made_again_after_a_restore` in `crates/node/files/tests/rollback.rs`, which holds a rank up just after its write.

## Signals on a file server
There the write was at first still made again in every case. Another machine that later saves the same bytes may take them from its cache, so a rollback could undo a write that no claim
showed to be contested. Three ways out were considered:

| Way | Why, or why not |
|---|---|
| Give the snapshot up | Ranks that write separate parts of one file race at most cuts, so a model would commit nothing while it writes its output. |
| Have every saver drop its cache first | `posix_fadvise` is only advice, and it would cost each first write a request or more. |
| **The raced writer saves the bytes for the new epoch itself** | The first record of a range counts, so no stale copy can follow. This already existed, for a file that is being copied. |

The writer sends its bytes, asks the server about the file in case another machine has answered them, saves the range, and then looks for claims once more. A claim gives the snapshot up.
The test is `nor_is_it_on_a_file_server`, on FUSE with one cache. No test has two caches at that instant.

## Limits
An append that fills the disk is finished when there is room, which is [B668](bug-668-line-inside-another-on-a-full-disk.md).

**Found by** the review of the rollback, at 493d1ef.
