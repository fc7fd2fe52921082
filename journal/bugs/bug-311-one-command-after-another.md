# B311: A rank that ran one slow command after another was never saved

**How it showed.** `neither_the_programs_handler_nor_its_children_hear_of_a_notice` failed on a busy machine. Eight snapshots
in a row were given up because rank 0 had a child, and after a minute the job was suspended with nothing saved.

**The cause.** A rank says that it is prepared in the gap between two children, and then runs on. The order to cut comes
a moment later, when the next child has begun, and the rank put its cut off for only a second. So the cut always had to wait for
one whole command. If the commands took more than a second, no snapshot could ever commit. The test's take a little less on a quiet machine.

**The fix.** The second is there because peers' newer messages wait for the cut. A program that is waiting for its child does not
ask for them. So a rank with a child now puts its cut off for up to 30 s, and gives up after the first second only
when the program polls for messages. Holding the next child back instead would not do: another rank may need any time to get prepared.

**The test.** `a_rank_that_runs_one_slow_command_after_another_is_saved` in `tests/tests/process/children.rs`. Without the fix it waits
three minutes in vain.

**What it cost.** A snapshot that meets such a child stays open for longer. Commands of more than 30 s each, with nothing between them, still keep a rank
from being saved, and the warnings name the child; see [B92](bug-092-never-saved.md).

**Found by** the test suite under load.
