# B473: One member of an ensemble keeps another from being resumed

**How it showed.** Two jobs had one input of 40 GiB open. One was suspended, and the other took a snapshot and ended. The first was then refused with 2: the file "may have
been written and given its old time". `--resume` goes on.

**The cause.** The second mend of B98 believes the time of change of a file that has no hash. The other job's pin is a hard link, and making and removing it moves that time
and leaves the number of links as it was.

**The fix.** A large file is pinned only once it has a hash; see [the-same-is-proved.md](../the-same-is-proved.md). If the other job has its hash and this one has not, the refusal stays, as for any `touch` ([B84](bug-084-touched-large-input.md)).

**Found by:** not recorded.
