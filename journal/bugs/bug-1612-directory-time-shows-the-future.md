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

**That design is now built,** in `input_replay/directory_times.rs`, with processes for ranks, since the notes of changes already name their writer. A process counts its changes of each directory in memory, and a look's note has the count. If no other process
has changed names there, the time moves between two looks with the same count exactly if it did in the lost work: the look touches the directory first, or shows the last time again. The test is `a_directory_that_both_change_shows_a_new_time_at_the_same_looks`.

**What stays** is a directory that two of the job's processes change. In one history a script makes and removes a name there between two looks of rank 0, and rank 1 makes its file just before the first. In the other there is no script, and rank 1 makes its file between them.
The looks' notes and rank 1's record are the same, but for a time that no record has. The first needs the move again, and in the second that would announce a file which is not there yet. A `stat` of the directory after each change would part them, unless both
fall into one tick of the clock or the script comes between the two calls. That is one more call for each creation, removal and rename; it was counted and not timed. After a power cut or on a file server, the notes that would name a second process may be missing, so every directory is such a one.

**The case** for one of the kinds that are left is `open/b1612_two_ranks_and_a_script_change_one_directory.py`. It is expected to fail.
