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
`tests/tests/undo_journal.rs`.

## What it cost
A rank cannot cut in the middle of an append, so a snapshot waits for a long one. Other long transfers make one or two more `lseek` calls.

## What is left open
Two overlapping writes of over 2 MiB at fixed offsets, made at once with no lock, may end mixed. In a plain run on a local disk either one
wins whole. An append that fills the disk is finished when there is room, and another's may come in between; a plain run gets a short write
there.
