# B3204: On MooseFS, a second loss during redone work blamed an edit (fixed)

**Found by** independent testing on MooseFS.

**How it showed.** The run stopped with "edited in place from outside", and could not be resumed.

**Cause.** The late time of [B3206](bug-3206-older-restart-file-looks-the-newest.md).

**Fix.** That of B3206.

**Test.** `the_time_that_a_client_reports_late_does_not_reach_the_restored_file`.
