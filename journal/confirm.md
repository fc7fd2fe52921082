# `cutline confirm`: the script waits, and the job hides nothing

**The problem.** A script beside the job sees `jan.done`, packs the month and deletes it. A machine dies, the last days are made again, and
the script packs those over its own archive (B4). `files --settled` does not help a script whose trigger is a marker, a line in a log or a
request (B138). In a trial at 4b149fb3 with four losses a run, each soon after a commit, 20 runs of 20 lost days and ended with 0.

**The options.**

| | Why not |
|---|---|
| Publish files only at a commit | With a perfect private view and no failure at all, two jobs took the same `mkdir` lock, and a shared SQLite file lost a row. |
| Hide new names until a commit | Built for B1. Links, `exec` and excluded programs passed the translation by. |
| Hold the observer's answer back | Chosen. No code in a rank changes, and it serves any trigger. |

**The rule** needs only the ledger's record. The look must begin while incarnation I runs. After it, the ledger is asked for the last snapshot that has
begun. The answer stands once a record of incarnation I shows that every restorable snapshot is later, or that the job has ended with 0.
A stale record is harmless on both sides: before the look it causes a second look, and after it a longer wait.

**What the prototype had wrong.**
- It returned a failing look at once, since "there is nothing to act on". But `confirm -- test -e lock || start_packing` acts on a no, and a rollback can bring the lock back.
  So a no waits too, and the manual says to look cheaply first.
- It compared the count of restores, which a new job in the same `--dir` starts again, and it waited only for the newest commit, though `--from` can go back further.

**`--now` is off** because a script that polls once a second would make the job take snapshots without a break.

Any restore throws the answer away, even one from a snapshot after the look. Telling those apart needs the history of restores, and would save one interval's wait in each failure.
