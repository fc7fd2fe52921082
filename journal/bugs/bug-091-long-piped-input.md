# B91: Piped input over 1 GiB hung in silence

**How it showed.** `zcat forcing.gz | cutline run ...` stood still for ever, and said nothing.

**The cause.** Only 1 GiB of a pipe is kept, so that `yes` cannot fill the disk. A rank that wanted more simply waited.

**The fix.** When rank 0 has been fed all that was kept, the run stops with 2, and says to use `< file`, which has no limit.

**The test.** `piped_input_that_is_too_long_to_keep_is_refused` in `tests/tests/cluster/hangs.rs`.

**What it cost.** Nothing.

**Found by** the review of hangs, at 493d1ef.
