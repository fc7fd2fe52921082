# B720: The reserve takes addresses that the program is about to map again

**How it showed.** A rank of 160 MB mapped 900 MB to find free addresses, unmapped them, and took them again with `MAP_FIXED` while a snapshot was being prepared.
It died of signal 11 after the cut, and after every restore from that commit, so the job ended. It had worked before [B95](bug-095-pause-of-large-ranks.md)'s fix.

**The cause.** The kernel put the reserve into the gap. The program's mapping replaced it, and was then left out of the image and unmapped as if it were ours.

**The fix.** The reserve, and the pages that warm memory for it, lie some terabytes above the restorer's addresses, where the kernel puts nothing by itself.
If the program has mapped all four places there, it gets no reserve.

**The test.** `addresses_that_the_program_has_given_up_are_left_to_it` (`crates/rank/image/src/memory/reserve.rs`). The first program now survives a kill after that snapshot.

**Cost.** A program that has mapped all four gets no reserve, and so a longer pause.

**Found by** a tester who attacked the fix of B95.
