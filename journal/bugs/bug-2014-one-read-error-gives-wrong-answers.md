# B2014: One read error gives wrong answers about a suspended job (fixed)

**Found by** independent testing of the operator's tools.

**How it showed.** After one `EIO`, `verify` said that an intact job cannot be restored, and `files --settled` returned 0 without a file.

**Cause.** The check of which blocks the journal holds, which 882756b8 did not have, was not retried. The list took an error for absence.

**Fix.** That check is retried like the others. The list is mended with [B1787](bug-1787-unreadable-output-is-left-out.md).

**Cost.** A lasting error is reported a little later.

**Test.** `b2014_one_read_error_still_gives_wrong_answers.py`, which fails each look in turn.
