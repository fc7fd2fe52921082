# B473: One member of an ensemble keeps another from being resumed (open)

**How it showed.** Two jobs had one input of 40 GiB open. One was suspended, and the other took a snapshot and ended. The first was then refused with 2: the file "may have
been written and given its old time". `--resume` goes on.

**The cause.** The second mend of B98 believes the time of change of a file that has no hash. The other job's pin is a hard link, and making and removing it moves that time
and leaves the number of links as it was.

**Why it is open.** The file's status is then the same as after an overwrite whose time has been put back. Only its bytes can tell the two apart, and it has no hash. Samples would let
the overwrite through again, which was a wrong result with exit code 0, so the refusal stays.

**What has been mended.** Every input is now hashed whole, by one node if it is very large; see [B98](bug-098-changes-that-a-resume-missed.md). What is left is a job that was suspended before that hash was ready.

**The test.** `limits/b473_ensemble_member_touches_a_large_input.py` in `tests/known-issues`.

**Found by:** not recorded.
