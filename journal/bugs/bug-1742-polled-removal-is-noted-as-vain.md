# B1742: A removal or a rename that took a script's flag is noted as having found nothing

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model polled by trying to remove the flag. Redone work took it too early, got the old forcing with it, and returned 0.

**Cause.** The absence was noted before the call, and the flag came in between.

**Fix.** After a look that has found nothing, the call may not take a file. If it meets one, all begins again. The absence is noted only afterwards. Returning `ENOENT` without a call was not taken, since the kernel has other errors that come first.

**Cost, counted and not timed.** One more operation, and no more system calls, for a call whose source is missing.

**Test.** `fixed/b1742_polled_removal_is_noted_as_vain.py`.
