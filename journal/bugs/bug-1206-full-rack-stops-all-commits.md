# B1206: A full disk on a rack's only machine stops all commits (fixed)

**Found by** independent testing of the cluster's core.

**How it showed.** Four machines worked in one rack, and the spare stood in another. When its disk filled, every snapshot aborted, although four machines had room.

**Cause.** A commit needed a copy in as many failure domains as the group had, also in one that could store nothing.

**Fix.** A domain in which every disk has refused a copy in the last five minutes, and taken none since, is not needed for a commit. A warning says that the copies share a domain. The repair still aims at all domains, and makes the missing copies as soon as there is room.

**Cost.** Until then the loss of the one rack loses the commit. Before, the last commit in the other rack stayed, and grew older without limit.

**Left.** A domain whose machines answer but cannot be reached for copies still holds commits up.

**Test.** `a_rack_whose_only_disk_is_full_stops_no_commit_and_gets_its_copies_once_it_has_room`.
