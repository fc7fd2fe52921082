# B98: A resume missed another PATH, a file that had appeared, and a large input with its old size and time

**How it showed.** It was found by reading, and each of the three was then reproduced: the new command ended with 0 on the old inputs.

**The cause.** `PATH` was ignored, since it differs between logins. Every file that was younger than the job was taken for output or
for steering. A file over 16 MiB was known by its size and time.

**The fix.** The programs that ranks have found along `PATH` are recorded, and a new `PATH` counts as a change if it leads to other bytes.
A file that appears during the run is an input until it proves to be the job's own, or changes again while the job runs. Large inputs are
hashed whole, and are read again whenever their time of change has moved.

**The tests,** in `changed_inputs`: `a_path_that_leads_to_another_program_is_named_and_one_that_is_only_longer_is_not`,
`a_file_that_appeared_during_the_run_is_named_unless_it_is_meant_to_change` and `a_large_input_that_has_kept_its_size_and_time_is_named`.

**The cost.** A block reads up to its share of 16 GiB of inputs once more, in the background.

**A second mend.** A variable such as `SCRATCH` counts as changed if its old directory is still there and was not named after the machine or the batch job, or
if the new one has other bytes than the ranks read below the old. A file without a hash counts as changed if its time of change has moved since the snapshot, and neither
its mode nor its number of links has. The tests are `a_scratch_directory_may_change_with_the_allocation_unless_it_has_other_inputs` and
`an_input_that_is_too_large_to_be_hashed_and_has_kept_its_size_and_time_is_named`.

**A third mend.** No input is too large to be hashed any more. Beyond a block's allowance, the first node to claim a file in the journal hashes it for all, and the others take
the hash over at their next snapshot. Until then a new mode no longer explains a new time of change. The tests are
`an_input_beyond_a_blocks_allowance_is_hashed_all_the_same_so_that_only_its_bytes_count` and `an_input_without_a_hash_that_has_kept_its_size_and_time_is_named_although_it_has_a_new_mode`.

**The rest.** A new link passed for the reason of a new time of change, and samples for a hash. The rule in [the-same-is-proved.md](../the-same-is-proved.md) replaced both.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them listed it as a bug.

**Redone work trusts a hash that came after such an edit.** A fix let the hash vouch only for reads that had found the file's time of change as it was then. Independent testing of that fix found B1952:
a large input that a script delivers by `ln` and `rm` then stopped the run after a loss, though no byte had changed. That is far likelier than an edit which keeps size and time, so the fix was taken out.
The test of that is `tests/known-issues/fixed/b1952_untouched_large_input_passes_for_edited.py`.

**That is closed now.** An agent stores the version that it has hashed. The hash vouches for an earlier read unless [the comparison of versions](../versions-of-inputs.md) finds a new time of change in between that nothing accounts for.
A removed link and a new mode do account for it, so B1952 stays fixed. The test is `a_hash_vouches_for_an_earlier_read_unless_the_file_may_have_been_edited_in_between`.
