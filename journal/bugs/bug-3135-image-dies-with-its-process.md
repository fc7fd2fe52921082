# B3135, B3026: A member's image died with the member, or with one of its threads (fixed)

**Found by** independent testing of the inside of a rank, and a review of the design.

**How it showed.** Beside a loop of `timeout`, or a child with short-lived threads, every snapshot was aborted.

**Cause.** The clone asked for `SIGKILL` at its parent's death, and that parent is a thread. Only the member could tell the leader how the image had come out.

**Fix.** A member's clone outlives it, in a process group of its own. It makes all checks itself before it writes the image's end, so a whole image is its own verdict. If
the member is dead or stopped, the leader only waits for the clone to go.

**Left.** A `SIGKILL` in the moment between the cut and the member's last step of it still costs that snapshot. The clone of a killed member keeps that program's file
busy until the image is written.

**Test.** `a_program_may_drop_locks_kill_children_and_replace_code_while_its_images_are_written`.
