# B1612: A look at a directory or a link, and `fstat`, show redone work the future

**Who found it.** Independent testing that recorded each look and read of a model, and compared redone work with lost work.

**How it showed.** A model lists its inbox only if that has another time. After a loss it did so two steps early, and returned 0. So it did with a link's own time, a file that gave way to a directory, and an open file's count of links.

**Cause.** Only a regular file's size, time and mode were given again.

**Fix.** A look's note has a directory's time and a link's own, and `stat` shows those again unless the job has a record of that directory or link. A change of kind is treated like a replacement.
`fstat` shows one link for as long as the file had its name.

**What that left.** The time of a directory in which the job changes names too is shown as it is, since ranks come in any order.

**Cost, counted and not timed.** One more `lstat` for each look, one `readlink` for each sighting of a file's end, and a note for each look at a directory that has changed.

**Tests.** `a_look_that_tells_the_model_when_to_reload_does_so_at_the_same_step`, and `fixed/b1612_directory_time_shows_the_future.py`.

**The rest.** What the job has done in a directory *after* a look has been rolled back, and no longer excuses a new time. A directory's mode is shown again too.
The case is `fixed/b1612_time_of_a_directory_that_both_change.py`.

**What is left.** Once the job has itself changed a name there since the snapshot, the time is shown as it is. So it is on a file server, if the lost work has changed one at all. The lost looks say that the time moved, but not who moved it.
Showing that move again would tell a rank of another rank's file before it is there, in a job that is alone. A stop would hit the same job. Only a count of all ranks' calls in each directory could tell, and each call would pay for it.

**A design that has not been built.** A rank can count its own calls in each directory in memory, at `names::noted`. If two lost looks have the same count and another time, and no other rank has changed a name there,
then another program has. The redone look can then touch the directory first. The notes would have to say which rank has written them, and today they only name its block.
