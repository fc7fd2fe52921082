# Work that did not land

After 882756b8 came process trees, a proxy for messages, cheaper snapshots, a new layout of the manual, and more fixes of single cases with files. CI refused it, for tests that failed now and then.

It is in the history as one commit, e3d2a988, which main has merged without its tree. Its own commits were not kept. `git diff 882756b8 e3d2a988 -- PATH` shows a part, and its pages are in `journal/bugs/` there.
It does not ship, because it adds features, and process trees brought three new bugs.

| Its bugs | Since |
|---|---|
| B987, B989, B990, B999, B1027, B1035, B1045, B1046, B1050, B1051 | Fixed again. B999 is with B1164, B1035 with B1200, and B1046 with B1141 |
| B3, B4, B982, B986, B1030 | Open. Its fixes have not been carried over |
| B991, B992, B1000, B1015 to B1017, B1025, B1026, B1029, B1031, B1036 to B1040 | Not yet looked for on 882756b8 |
| B995, B998, B1005, B1052 | About process trees, which 882756b8 lacks |
