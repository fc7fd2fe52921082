# B2031: The undo journal grows with each name that a job uses (open)

**Found by** `make soak`, at ca7f08d0.

**How it shows.** After 84 restores and 3,025 commits every check held but that of P17: "shared journal KiB throughout grew from 9276 to 12180".

**Cause.** A second run was sampled every 20 s. While no fault came, `lost/*/handled` grew by 40 KiB and `disk/new-names` by 20 KiB for each sample. The program keeps making restart files under new names, and deleting the old ones.
The logs of two early losses were still kept after 80 restores, each with such a list and a left-over draft of it.

**Why they stay,** by reading. A power cut during a burst of new paths leaves a gap in a rank's log. The doubt about it ends for a thread that has passed the burst, but never for the rank, since another thread or child may be far behind
(`take_counts`). So the gap is held until the job ends, and each commit adds the names and files that the job has changed to its `handled`.

`disk/new-names` is no leak: it is cut back to 1 MiB whenever it reaches 2 MiB. But it is still filling when the reference run ends.

**No fix has been built.** These were considered.

| Option | Why not yet |
|---|---|
| End the doubt after some commits | A thread that is far behind could then use a changed input unnoticed. |
| Forget names that committed work has both made and removed, but for the last few thousand | It bounds the list. But a rank that had seen such a file and now misses it may blame a script, and the list lacks what would tell which names those are. This is the one to try. |
| A smaller `new-names` | The check would pass only with a limit of some 10,000 names, which a slow backup of a busy job can outlast. |

With the second alone the journal would be small, and `new-names` would still fail the check, which allows a quarter more than in the run's first half.

**Test.** `make soak`, which is expected to fail at that check. It is unchanged.
