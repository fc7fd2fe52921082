# B1990: A `--from` that is refused has given up the newer commits (partly fixed)

**Found by** independent testing of the coordinator.

**How it showed.** `--from 1` was refused, for a later signal or for a changed input. Without that option the job then resumed from snapshot 1, and not from the newest.

**Cause.** The retreat was recorded once the rehearsal had passed. Both objections came later, in the restore.

**Fix.** `--from N` looks for such a signal before the retreat. It costs nothing.

**Left open.** The changed input, since the rehearsal does not check inputs; no fix has been tried. By reading, `--step-back` and `--from archive` also still go back before they stop for a signal.

**Test.** `tests/known-issues/open/b1990_refused_from_gives_up_the_commits.py`.
