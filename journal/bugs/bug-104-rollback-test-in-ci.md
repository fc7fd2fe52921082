# B104: The test of random rollbacks failed in CI, on work that was then set aside

## How it showed
`whatever_was_done_after_the_cut_is_undone_and_so_is_all_the_rest` failed with "seed 7, restored again". The output was cut off before the
paths that differed. At 493d1ef some 8,800 rounds did not show it.

## The cause
It was a feature of that work alone. It pinned each file that the job was writing again after a rollback, and linked it back if its name
vanished. With three copies of the test running on four busy cores, that tree failed 19 of 127 runs, with seeds 5, 7, 12, 21 and 24 among
them, always "restored again". Each of the 16 failures that we compared had only extra paths. Seed 7 left `y/a.set-aside-ID`, a form of name
that only the linking back makes, and others left directories such as it makes on its way. So the pins took the job's own changes of names
for an outsider's, and what they did about it was in no record. With the list of such files kept empty and nothing else changed, 114 runs of
114 passed.

## The fix
Those pins were not taken over. The test and its neighbours now print only the paths that differ.

## The test
The same one. The fixes that were taken from that work (B106 to B109) were all in the build that passed 114 times.

## What it cost
None.

**Found by** CI.
