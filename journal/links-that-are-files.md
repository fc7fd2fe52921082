# Links that are files

**The problem.** Job scripts clear their links to inputs with `find . -type l -delete`, which took the journal's records and marks too
([B984](bugs/bug-984-tidying-harms-the-journal.md)). A copy of all links, written at a suspension, saved only a job that had stopped by itself.
A record was a symbolic link because that appears whole, the first to make it wins, and it is durable in order with the job's next change, all in one request.

| Option | Why not, or why |
|---|---|
| A copy at each commit, and each later record's text in the notes | A lost client's last notes never reach the server, and once the links have gone nothing shows that. The rollback would be short, in silence. The marks are in no notes. |
| A second name for each link, which spells its text | One more request for each. But some thirty places remove or rename links, and each would have to follow. A running job would make a second record under a deleted one's name. |
| Named pipes for marks | One request, and no `find` takes them. `rsync -rl` drops them in silence, and `shutil.copytree` fails. Only tickets are pipes, since they are there only during a call. |
| Regular files alone | A purge of old files spares symbolic links, and would take `created`, `cache` and `undone`. An existing test promises that such a purge costs nothing. |
| **Regular files, and both forms for the links that last** | Chosen. No caller changes, and no removal needs to know. |

Only the last was built. The others were thought through.

**How a file gets the properties of a link** (`undo/src/link/file.rs`). It is filled without a name, or under a draft's, and `link` then names it, which fails if somebody was first.
On the machine's own disk the text is also in an extended attribute, which is metadata and so needs no sync. On a server the file is synced before it is named.
The text is always in the bytes too, since `tar` and `rsync -a` leave attributes out. A mark has no text, and is made in place.

**The lasting ones** (`link/lasting.rs`) are `created`, `floor`, `undone`, `damaged`, and an incarnation's `cache`, `mounts` and `gate`, and also the job's signature, the fence's marks, `disk/origin` and `disk/links-in`
([B3681](bugs/bug-3681-purge-takes-the-signature.md)). They never change, so anybody may make the symbolic link again from its spare at any time.

**The price,** counted and not timed:

| | Symbolic link | File |
|---|---|---|
| Making a record on a local disk, system calls | 1 | about 8 |
| Making a record on NFS 3, requests | 1 | 4, and one more on NFS 4 |
| Making a mark on NFS, requests | 1 | about 3 |
| Reading a record that is there on NFS, requests | 2 | 3 or 4 |

The records of names on ext4, XFS and tmpfs were on sheets already, so a small file costs no more there. On a server it does, and so does the first write to a file after a cut.
On FUSE (`bindfs -d`, from the difference between 10 and 30 files), making, writing and renaming one small file took 320 requests where it had taken 192. Of those, 93 change something, where 48 had.
The newer build had that day's other changes too.
Records that share one file for each process, as sheets do, would take two requests. That is the next thing to try. A suspension no longer walks through the journal.

**What is left.** A link is still symbolic if there is no block or no descriptor for a file, and in a journal that d929322e has written. The notes then tell that records are missing, as before.
A purge of old files now takes old hashes of inputs and old notes of times of change, which it used to spare.
A pin of one of the job's own symbolic links is deleted too, but its record has the target. A ticket for a creation is symbolic, so its loss costs a warning.
