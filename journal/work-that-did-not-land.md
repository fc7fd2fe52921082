# Work that did not land

After 882756b8 came process trees, a proxy for messages, cheaper snapshots, a new layout of the manual, and more fixes of single cases with files. CI refused it, for tests that failed now and then.

It is in the history as one commit, e3d2a988, which main has merged without its tree. Its own commits were not kept. `git diff 882756b8 e3d2a988 -- PATH` shows a part, and its pages are in `journal/bugs/` there.
It did not ship then, because it adds features, and process trees brought three new bugs. [Process trees](process-trees.md) have since been carried over.

| Its bugs | Since |
|---|---|
| B986, B987, B989, B990, B999, B1025, B1027, B1029, B1035, B1045, B1046, B1050, B1051 | Fixed again. B999 is with B1164, B1035 with B1200, and B1046 with B1141 |
| B3, B4, B982, B1030 | Open. Its fixes have not been carried over |
| [B991](bugs/bug-991-edit-under-a-duplicated-descriptor.md), [B1031](bugs/bug-1031-delivery-into-a-removed-directory.md) | Reproduced: a wrong result with exit code 0 |
| [B992](bugs/bug-992-sender-of-a-signal.md) | Reproduced in a wider form, and fixed except for a `signalfd` |
| B1000: a restore undoes a wrapper's `taskset` | Reproduced, and open. The fix needs the agent to tell a rank its processors |
| B1015: a variable that differs between machines stops a resume. B1016: a link with 3 s of delay costs a restore | Open, by reading. They had no fix there |
| B1026: a forwarded signal misses a rank's other processes | Open, by reading: only the rank gets it, where `mpirun` signals its group |
| B1036, B1039: on NFS, stale pages or the remains of a pin stop a restore. B1038: stale pages are saved as old bytes, which could give a wrong result | Open, by reading. Their fixes, `page_cache.rs` and `count_removed_pins`, are small, but only `make test-nfs` tests them |
| B1017: late messages during a snapshot. B1037: a slow disk holds up the ledger. B1040: ranks grow in the soak | Unknown. They had no fix there, and the runs that showed them were not repeated |
| B995, B998, B1005, B1052 | About [process trees](process-trees.md#bugs) |
