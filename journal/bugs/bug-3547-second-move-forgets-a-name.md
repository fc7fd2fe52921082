# B3547: Moving a later job drops the names of the earlier one (fixed)

**Found by** independent testing of the [new rules for moves](../old-names.md).

**Cause.** The note stayed beside the old name.

**Fix.** A move takes it along.

**Test.** `the_old_names_belong_to_the_directory_and_its_links_go_by_none_of_them` in `tests/tests/lifecycle/moving.rs`.
