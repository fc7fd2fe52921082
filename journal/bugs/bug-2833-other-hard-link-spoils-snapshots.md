# B2833: A file that is open under its other hard link spoils snapshots after a restore (open)

**Found by** `wander.py --seed 900143`, one of 248 new seeds. The job was alone, and the same seed had held on 6651ccef.

**How it showed.** After a loss, every snapshot aborted with "had ... open, which another program took at the cut", so the job could be neither saved nor suspended. The last commit was intact.

**Cause.** A file that is being made again is watched under one name. A cut required the open descriptor to have that very name, although the job had opened the file by another of its hard links.

**Tried and taken back.** a1bb21c2 accepted any other name that still leads to the file. The seed then held, but an independent tester showed a wrong result with exit code 0, in seven runs of seven.
A snapshot commits while the remade file `out` is open under its link `x`, a script replaces `x`, and a second node is lost. The job then writes into the script's file.
By reading, the watch guards only `out`, and so the restore opens whatever is at `x`. We had wrongly assumed that `x` would be guarded like any other open output.

**Not built.** The snapshot could record the watched name for that descriptor, or the watch could cover every name under which the file is open.

**Test.** `tests/generated/wander.py --seed 900143` shows it. That commit also has a quick test.
