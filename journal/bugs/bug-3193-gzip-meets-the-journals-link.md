# B3193: A deferred `gzip` met the journal's hard link (fixed)

Independent testing of the job's files, by a model, found this. With an archive, `mv hist hist.1; cutline after-commit -- gzip hist.1` failed in three runs of five, with no fault.

**Cause.** The order could go out one decision before its work was vouched for, and the command did not wait for the journal to be trimmed.

**Fix.** The order waits for the vouching, and the command for the trimming, whichever node does that. Before a last call that gets no snapshot, copies take the place of the links.

**Test.** `a_command_meets_no_link_of_the_journals_and_needs_no_directory_that_has_gone`.
