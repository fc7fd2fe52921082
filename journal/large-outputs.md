# Large output files are copied in the background

**The problem.** A file that is open across a cut is pinned by a hard link, and `close` replaced the link by a copy only up to 32 MiB, so as not to
stall. Real history files are larger. With one of 100 MB, `gzip` refused the file, and a `touch` or an append followed by the loss of a node ended the run with 65.

**The options.**

| Option | Why not, or why |
|---|---|
| Copy in `close`, whatever the size | The call would take seconds for each GB. |
| Drop the link at the close, and hold a descriptor while copying | The descriptor dies with its node, which is the very case that it is for. It is used only where no link can be made. |
| Hold a lease while copying, so that editors wait | The job's own next `open` would wait too, and a network client often gets no lease. |
| Copy every open output after every cut | A file that grows through many snapshots is copied again and again. |
| Copy after the close | It costs one copy for each file, but a script that acts at once comes first. |

Only the last two were built, and they are combined. A node copies after the cut as far as an allowance of 4 MiB a second goes, which with a snapshot every ten minutes
covers 2 GB of open output, and otherwise after the close. The allowance is a judgment, and was not tuned.

**The cost,** roughly, on a heavily loaded machine: the history load of `cutline bench files` took 0.96 to 1.08 times as long as without the copies in seven
alternating pairs of runs, with a median of 1.01.

**A wrong guess.** The agent opens a file by its pin, and the count of names took that for a restored file without a name. So at first only files on other file systems were copied.

**What is left.** An edit or a `touch` that comes before the copy is done, followed by a loss before the next commit, still ends the run. A time of modification cannot tell
a `touch` from an edit, and nothing else is known about the bytes then.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Copies instead of pins

A pin is in the way of `gzip`, and does not protect a file from an edit in place. So a copy takes its place when the job closes the file. It may be
taken at any moment after the cut, since the saved bytes undo whatever the job has changed by then. The rank copies a small file in `close`, with a
checksum, and the agent syncs that a moment later. A large one is copied by a thread of the agent, in slices, after the close or ahead of it. That copy
gets its name only once it is synced, and only if the notes show that nobody else had written to the file when its last byte was read.
