# B3528: After a restore, all of one block's settled files count as taken too early (probably fixed)

**Found by** independent testing of the fix of B4.

**How it showed.** It stopped 2 of 9 runs under load with 65.

**Cause.** By reading: a script asked while a list of outputs was being folded. It read the old list, and the new one dated all files after the commit of which it had been told.

**Fix.** The fold looks again after it has replaced the list, and writes it anew if a script has asked meanwhile.

**Test.** None, since it is a narrow race.
