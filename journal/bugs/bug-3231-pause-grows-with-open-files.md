# B3231: The pause grows with the number of open files (partly fixed)

**Found by** independent testing of the system's limits.

**How it showed.** A rank with 5,000 open outputs stood still for over 100 ms in each snapshot.

**Cause.** The cut made some 22 system calls for each descriptor, and some 65 for each library, most of them repeats. Three searches compared all pairs of files or mappings.

**Fix.** Each question is asked once for each file; see [the work in the pause](../work-in-the-pause.md).

**Left.** Seven calls for each file remain, so the pause still grows with their number.

**Test.** `the_pause_makes_few_calls_for_each_open_or_mapped_file`, and the case `quiet/b3231_pause_grows_with_open_files.py`.
