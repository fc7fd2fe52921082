# B3301: `pidof` did not find a restored model (fixed)

Independent testing of the public interface, by a model, found this. A wrapper's `while pidof model` ended at the first restore, and the job returned 0 with a count that was too low.

**Cause.** Only paths that began with `/proc/` were translated, and `pidof` uses relative ones. Nor was `chdir` translated.

**Fix.** A path with a number or `exe` among its parts is joined to its directory, and translated if it then leads into `/proc`. Such a relative path costs two more calls of `getcwd` or `readlink`.

**Test.** `a_restored_wrapper_finds_its_child_in_every_way_and_ends_it_through_its_group` in `tests/tests/process/wrapper_habits.rs`. A table in `rank_entry.rs` has the spellings.
