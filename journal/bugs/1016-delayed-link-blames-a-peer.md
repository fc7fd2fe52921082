# B1016. A link with seconds of delay moves ranks, and perhaps the wrong ones

All that one machine sent was delayed by 3 s, for 12 s. That is less than the failure timeout, and it was never given up. Among 16 machines the snapshot took 13 s and committed.
Among 128 and 500 it aborted with "… and some of its peers cannot reach each other", and the job went back to its last commit. At 500 that named a healthy machine, whose rank was moved. The answers were right.

From reading: the link broker gives a connection 1.5 s, so no new link to that machine can open, and in the larger groups ranks still meet new peers. If only one pair fails, its two ends tie in `find_hindrance`, which takes the later.

A second such delay at 128, of 8 s, aborted one snapshot with "it could not use the undo journal: operation interrupted". The journal gives that error when the machine's lease has lapsed, and the message should say so. The next snapshot committed.

**Not fixed.** It costs one restore. A broker that doubles its patience after each failure would open the link.
