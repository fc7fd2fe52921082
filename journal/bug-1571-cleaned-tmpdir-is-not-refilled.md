# B1571: Once a script has asked, a `$TMPDIR` that is cleaned around its journal is not refilled (open)

**Found by** independent testing of the fix of [B1501](bug-1500-edge-of-a-travelling-tmpdir.md).

**How it shows.** A script has asked `confirm` or `files --settled`. Between two commands, `rm -rf $TMPDIR/*` leaves the hidden journal. A closed scratch file stays away, and the job ends wrongly with 0.

**Cause.** One mark for the whole job says that a script has asked, so every finished file that is gone passes for taken.

**Why that fix stays.** Without it a confirmed file is taken twice, which 882756b8 did not do. That release misses the scratch file too.
