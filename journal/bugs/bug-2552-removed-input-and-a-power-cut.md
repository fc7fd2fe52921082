# B2552: An open input is removed and the power is cut, and no cure works

**Found by** independent testing, whose case was not kept. We tried eight forms. An input that was open at the commit has a pin, and those forms went on, with `--resume` where the user had removed it.
So our first guess, that the pin was not durable, was wrong on ext4. The two forms that failed had opened the input after the last commit.

**Cause.** Redone work stops at such a file, and rightly: the log has no copy of a large one, and a small one may have grown before it went. But the message offered `--exclude`, with which the program's open
fails and the job ends with 1. And the log's copy of a small input, which may be the only one, was out of the user's reach.

**Fix.** If the file is gone, the message says to put one there. The copy of a small input is laid beside the journal's records, and the message names it, so that `cp -p` brings it back.

**A limit.** A large input that was opened after the last commit has neither a copy nor a pin. Whoever removes it has to get it again, as for a new plain run.

**Test.** Both forms of `tests/known-issues/fixed/b2552_open_input_removed_and_power_cut.py` follow the message, and failed before.
