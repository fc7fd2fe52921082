# B1582: A finished `--once` line of 882756b8 is refused (open)

**Found by** independent testing of the fixes of launching.

**How it shows.** A script has two `--once` lines with an option that is now refused. 882756b8 has finished the first, and was suspended in the second. The first now returns 2, so the script never comes to the second.

**Cause.** A finished job is not handed over, and the line is refused before `--once` is looked at. No fix has been tried.
