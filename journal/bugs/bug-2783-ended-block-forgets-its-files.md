# B2783: A block that ended soon after a restore hid a script's taking of its files (fixed)

**Found by** repeating the cases of fixed bugs on an overloaded machine. `b004_slow_packer_meets_the_marker_twice.py` ended with 0 and an empty archive in 10 runs of 160.

**Cause.** A block that ends writes into its list of outputs that no later snapshot counts on them ([B2543](bug-2543-ended-block-vouches-for-removed-files.md)). It took the number of its last snapshot from a counter that
begins at zero in each incarnation. So a block that had saved nothing since a restore withdrew its files from every snapshot, including the restored one. The check at the job's end then found nothing
whenever that block ended before the last one, and neither did a further restore.

**Wrong guesses.** We first read the counter as the restored snapshot's number, and suspected a swallowed error or a commit that was trimming the journal. A trace of what each look counted on showed the list turning empty.

**Fix.** The agent remembers from which snapshot a block has begun.

**Test.** `a_block_that_ends_soon_after_a_restore_still_has_its_files_in_the_restored_snapshot`.
