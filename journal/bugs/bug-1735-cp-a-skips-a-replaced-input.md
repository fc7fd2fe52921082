# B1735: A redone `cp -a` skips an input that has been replaced

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** `cp` said that the file was replaced while being copied. A model that ignores its status went on with a stale file, and returned 0.

**Cause.** The open got the old version, and only a look that follows links was sent there too.

**What failed.** Sending every `lstat` there too made the case hold, and broke three tests: `rm` looks at a command that has been read, and was judged against the next one.

**Fix.** An `lstat` goes there if the lost one had found that very version, and no link. An input that had been removed had the same fault with plain `cp`: its look showed the old inode number, and its open a copy's.

**Cost, counted and not timed.** None without a loss.

**Tests.** `a_version_that_has_come_and_gone_is_one_file_to_all_its_looks_and_opens`, and `fixed/b1735_cp_a_skips_a_replaced_input.py`.
