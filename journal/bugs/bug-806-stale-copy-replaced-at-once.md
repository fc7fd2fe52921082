# B806: A spare's stale copy passed if a true one took its place just after it was read

**How it showed.** A block lost its machine before the first commit, and began again on a spare with a stale file in `../data`. The ranks read it, and at once a script put
the true version there, with its old time. The run ended with 0, and had computed from the stale one.

**Cause.** The fix of [B672](bug-672-true-copy-is-removed-later.md). The spare hashes what has been read up to 250 ms later, and took the file that was there by then for the copy.

**Fix.** Once the ranks have read a path, only that version can settle it. The same run now stops with 65 and names the file, three times of three.

**Test.** `a_file_that_has_replaced_the_copy_which_was_read_does_not_vouch_for_it` in `crates/node/agent/src/input_check/elsewhere.rs`.

**Cost.** A true copy that is replaced within that time stops the run, as one that is removed does.

**The rest.** The spare could survey the true file before the rank's word of the stale one had come. A copy is now settled for one version only, which replaced the first fix; see [what-a-moved-rank-may-use.md](../what-a-moved-rank-may-use.md).

**Found by:** not recorded.

The case that shows what is left is `b806_stale_copy_is_replaced_during_the_open.py`.
