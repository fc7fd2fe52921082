# A block among another's files

This design has been replaced by [files-travelling-again](files-travelling-again.md).

In a plain run a block sees the disks of the machine where it began. After a move, or with `--pack`, it may see those of another block,
which has made, changed and removed files there. Only one form of this was refused: opening, inside the working folder, one of the first 20,000
inputs that a block which had left had changed. A `stat`, a rename, a link, a listing, a file that was already open, a second name of the
input, anything outside the working folder and anything that a packed neighbour went on doing all gave wrong answers in silence.
Nothing here was timed.

1. **Put the disk back as it was before the job.** The journal would keep every changed or deleted input for the whole run, so deleting one would
   free no room. It does nothing for packing. And outside the working folder a mistake about who shares a folder would delete the real file.
2. **Log what ranks look at, and check before each commit.** It is the least code. But the program has been told the wrong thing by then and may
   have printed it, and a failure before the next commit would wipe out the evidence.
3. **Give each block its own view.** That needs mount namespaces, or the rewriting of every path.
4. **Check every use, before the program has its answer.** This was built.

Every call already says what it touches, for the cut's sake, so one guard serves them all. The agent lists what strangers have done,
at each restore and snapshot, and ranks keep the list current from the log. The same reading lifts the bar from a file that the block has written anew.
A rank without strangers pays one load for each call. The stop is exit code 65, so the job can be resumed; before, it was lost.

## Who is a stranger
A probe file can say whether two machines share a folder *now*, but the block's first machine is dead by the time that the question is asked, and nobody knew
beforehand which folders to probe. So each block carries the mounts of the machine where it began, and its kernel's boot number. Inode numbers and times of birth
would not do: machines made from one image have the same. An undeclared FUSE file system counts as not shared, and the message names `--shared`.

## What was let through, for ordinary jobs' sake
Folders, since packed blocks each make `out/` and ignore that it exists. And listings, which Python makes of its own folder at every import:
they leave out what a stranger has made, and stop the job only if one has removed an input there.

## Found on the way
A restore that was interrupted between unpacking a block's files and starting its ranks left them on the disk with no note of whose they were. The note now comes
first. The notes about a machine's other disks lay only in `--dir`, and are now beside the journal too. And a snapshot that was still being saved when
the job ended could make the journal's folder anew after it had been removed.
