# B808: Redone work reads inputs that somebody has exchanged after the rollback (open)

**How it shows.** A model renames each input to one name and reads it there. After a loss the rollback puts them back, and somebody exchanges two of them before the redone work has come to them.
That reads them in the new order, and ends with 0. So it does if each is given the name of the one before. A new file under such a name, or an edit, stops the run.

**Cause.** The fix of [B136](bug-136-own-rotated-files-stop-the-run.md). Under a name that the job moves, any file that a rollback has put back is read as it is, since another rank may be ahead or behind.

**Left open.** It was found at the very end, and no fix has been built. The lost and the redone work both record which file each name had before its first change. Where the two differ, somebody else
has moved it. But that holds only while both have begun at the same commit and on the same disk, and a mistake in that would stop ordinary jobs. The case is `b808_inputs_are_exchanged_after_a_rollback.py`.
