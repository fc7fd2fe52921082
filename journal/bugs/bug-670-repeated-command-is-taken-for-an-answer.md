# B670: A command that was given twice stopped a run whose output an archiver had taken

**How it showed.** A model looked for a steering file at each step, and an archiver moved its output away. After a loss the user gave `dump` twice, and the run stopped
with 65. So it did without an archiver, if the job itself had moved a new file to an excluded directory, or had renamed its directory and made another in its place.

**The cause.** The fix of [B138](bug-138-answer-to-a-repeated-request.md) took every name that the lost work had looked for in vain for one that it was waiting for.

**The fix.** A rank that twice goes on to make a new file between two looks in vain is not waiting for that name, which is then no longer watched. Once is allowed,
since a model may look for a stale answer before it makes its request.

**The test** is `a_steering_file_may_bring_the_same_command_twice_although_an_archiver_has_taken_lost_output`, in `redone_inputs`.

**The cost.** B138 goes unnoticed in a model that makes new files while it waits. What still stops is [B674](bug-674-same-delivery-twice-beside-an-archiver.md).

**Found by:** not recorded.
