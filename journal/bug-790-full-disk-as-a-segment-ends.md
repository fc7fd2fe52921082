# B790: A segment that ends on a full own disk leaves no note of where its files are (open)

**How it showed.** The unchanged check of the promises, seeds 80011 and 80015. A machine's own disk filled as the job ended. The exit code was 0, and
`.cutline.last-run.` with a random ending stayed in the working directory. In 80015 a warning said "cannot clear up"; in 80011 nothing was said.

**The cause.** At its end a run notes on each machine which blocks have left files there ([B38](bug-038-chain-without-its-files.md)). If the extended attribute finds no room, the note goes into a file, whose draft
is not removed when that fails too. The journal is removed whether or not the note has been written. It is the journal that says which blocks have ended on this disk, so a
later try can only write a note that names none. That is probably what happened in 80011.

The next segment of a chain then waits, or stops with 69, for the very machine that it has, if another machine has a note. If none has, and neither `--dir` nor an archive
knows of the last run, a block can start on another machine, without its restart files, and **end with 0**.

**Left open.** The last check found it, and no fix has been built. It would read the blocks before the journal is removed, write the note again once that has made room, and remove a draft that has failed.
Until then, copy the files to every machine and add `--start-anywhere` after such a warning. The cases are `b790_full_disk_as_a_segment_ends.py`, with and without `all`.
