# B3570: Two tests have each failed once on an overloaded machine (open)

**Found by** a run of the whole suite at a load of about 160 on 32 cores.

**How it showed.** `fixed/b1115_archive_that_is_behind_repeats_committed_lines.py` printed its first line twice, and then held 17 times.
`proc_shows_no_difference_after_a_restore_that_is_not_listed` found `MAP_NORESERVE` on one anonymous megabyte, and then passed 30 times.

**Cause.** Neither is proved. The first case fills the archive just when the printer may be noting there how far it has got, and without that note a line is printed again.
The second compares mappings by their addresses, so a buffer that was freed after the first look may have been compared with the writer's stack.

**Fix.** None yet.

**Test.** Those two.
