# B1664: After a power cut, a symbolic link that leads nowhere passes for a changed input (fixed)

**Found by** the random program of `tests/generated/wander.py`, seed 265.

**How it showed.** A job that was alone ran `install` onto such a link, and stopped with 65: "has been changed since, and a machine has failed before it had synced its last notes".

**Cause.** `stat` and `lstat` of one path are counted together. Their answers differ for such a link, and within a gap in the log any new answer counted as a change.

**Fix.** Between those two answers, the path counts as changed only if something on its way has come since the cut, or disagrees with a baseline. That costs nothing outside a gap.

**Test.** `b1664_dangling_link_passes_for_changed.py`.
