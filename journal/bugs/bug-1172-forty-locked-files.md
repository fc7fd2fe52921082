# B1172: Forty locked files stop all commits (fixed)

**Found by** independent testing of the job's files.

**How it showed.** A rank set its limit on descriptors to 1,024 and locked forty files. It was never saved.

**Cause.** Each locked or mapped file takes a descriptor of ours, and those were looked for only in the last 53 numbers.

**Fix.** When those are taken, `Fd::adopt` goes down in steps of 32, to about half the limit. The lower half stays the program's.

**Left as it is.** A rank that locks about 500 files under that limit still runs out.

**Cost.** Such a program can open fewer files than in a plain run, by one for each lock.

**Test.** `forty_locks_are_saved_and_come_back_under_a_limit_of_1024_descriptors`.
