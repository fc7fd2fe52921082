# Noticing that undo records are missing

The first undo log was one file for each process, and a log that had been cut short stopped the rollback. In the second, each record is a
symbolic link of its own, and the rollback took whichever links it found. A reader who compared the tests before and after the rewrite saw
that the test of a shortened log now shortened only the saved bytes. `find -type l -delete` in a journal would have left appended lines in
place, and the job would have added them again.

| Option | Why not, or why |
|---|---|
| Say so in the documents | A purge of scratch space is ordinary, and a silent wrong file is the worst outcome. |
| A count of records in each process's notes | Only the process that was first may count a record. One that was made and never counted, by a process that was then killed, would hide the loss of another. |
| A list of the epoch's records, written at the commit | The epoch that a rollback needs most is the one that has not been committed. |
| A hash of each record's name, in the notes of every process that relies on it | Chosen. It names what is missing whoever made it, and a short list can cause no false alarm. |

None of the first three was built. The hashes go out with the note that precedes every change of a name, so creating, renaming and deleting
make no more system calls than before, and write 128 bytes more. Saving old bytes costs one more small write, beside a copy and usually a sync.

The list is only ever appended. A note that is rewritten in place could reach the disk before the link that it mentions, and a power cut would then
look like a purge.

Records that are deleted together with the notes that list them are still not missed. The records of which inode a rollback has put in another's
place are not listed either. They matter only to a later rollback to an earlier snapshot.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### Missing records

A purge of scratch space deletes the record of `ocean.log`. Without it a rollback would take the file for unchanged. So the notes also list,
by a hash of its name, each record that the process relies on. The list goes out before the change, in the same write as the next note.
A rollback that misses a listed record stops before it changes anything, and can be run again once the record is back.

A purge may take the notes too. It leaves directories, so each process makes an empty one, beside the epoch's, which says that its notes exist.

A record is made before it is listed, so a killed process or a lost client only shortens the list. After a power cut the list is believed on
ext4 and XFS, which make the link durable before the notes' new size. On other local disks it is then ignored.
