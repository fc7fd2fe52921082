# Keeping the whole log

**The problem.** B32, B33, B34, B450 and B452 all come from guessing what the reader of standard output does with it. Under Slurm it was worse: the warning about a dead reader pointed to `--dir`, and exit code 0 then removed that.

| Option | Verdict |
|---|---|
| Follow more kinds of pipeline through `/proc` | A reader that appends and one that empties look the same from behind `ssh`. |
| Return 65 after any reader's death | Built for B34, and left out, because `cutline run \| head` then fails. |
| Append to the archive all along | Thousands of open files on the file server, which every rollback would have to cut back. The commits hold the logs until the end anyway. |
| **Copy the logs once, before a block reports its end** | Chosen. Standard output is then only a view, and the guesses about it can no longer lose data. |

**Not through the aide.** On one machine the nodes have none, and the logs would have to cross its socket. The copy runs on a thread that the watchdog ignores, and is given up after `--rank-timeout` without progress.
The logs then stay in `--dir`, under a marker that the clearing up of a Slurm step respects.

**A node that was given up** may wake in the middle of its copy, with the logs of lost work. A plain rename would put them over the surviving ones. So each incarnation stages its files in a directory of its own, removes what earlier ones have
staged, and renames nothing once a later one has begun.
