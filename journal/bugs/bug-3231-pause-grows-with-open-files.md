# B3231: The pause grows with the number of open files (partly fixed)

**Found by** independent testing of the system's limits.

**How it showed.** A rank with 5,000 open outputs stood still for over 100 ms in each snapshot.

**Cause.** The cut made some 22 system calls for each descriptor, and some 65 for each library, most of them repeats. Three searches compared all pairs of files or mappings.

**Fix.** Each question is asked once for each file, and names are judged before the pause; see [the work in the pause](../work-in-the-pause.md).

**Left.** Six calls for each file remain, so the pause still grows with their number: it is 55 ms for 5,000, and the case holds. Peers that have cut also wait for the search
for names that comes before the pause. That wait has not been timed.

**Test.** `the_pause_makes_few_calls_for_each_open_or_mapped_file`, `a_name_that_changes_after_the_search_is_not_saved`, and the case `quiet/b3231_pause_grows_with_open_files.py`.
