# B1735: A redone `cp -a` skips an input that has been replaced (open)

**Who found it.** Independent testing of the fixes to the replay of reads.

**How it showed.** `cp` said that the file was replaced while being copied. A model that ignores its status went on with a stale file, and returned 0.

**Cause.** The open got the old version, and only a look that follows links was sent there too.

**What failed.** Sending every `lstat` there too made the case hold, and broke three tests: `rm` looks at a command that has been read, and was judged against the next one.
Doing so only for a look that had found the next open's very version was not tried.

The case is `open/b1735_cp_a_skips_a_replaced_input.py`.
