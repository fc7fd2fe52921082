# B2015: `files --settled` waits without a word while the archive hangs (open)

**Found by** independent testing of the operator's tools. 882756b8 has it too.

**How it shows.** The job runs on, and `status` answers. `files --settled` says nothing for 70 s, and `confirm` waits without naming the archive.

**Cause.** Both use the archive with no limit and no message. `vouch_in_archive` is one such place.

**What failed.** A line of progress in `vouch_in_archive` changed nothing in 20 runs, and was taken out. So `files --settled` is held before that, at a call that has not been traced.

**Test.** `open/b2015_settled_hangs_with_the_archive.py`, which is expected to fail.
