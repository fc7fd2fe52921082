# B3130: A library that was replaced after the cut was saved with its new bytes (fixed)

**Found by** independent testing of the inside of a rank.

**How it showed.** A model unloaded a plug-in just after a cut, and copied the next over it. The restored rank computed with the wrong code and ended with 0, or crashed
at every restore.

**Cause.** The clone reads mapped files some time after the cut. Data files were checked afterwards, but libraries were taken on trust, since there are hundreds and a
file server may be slow.

**Fix.** Every mapped file outside the system's directories is checked, by the clone itself. A library's size and time are noted once, before the pause. One that has
changed is copied in the pause from then on, and after three such snapshots all that the program could unload are.

**Test.** `a_program_may_drop_locks_kill_children_and_replace_code_while_its_images_are_written`.
