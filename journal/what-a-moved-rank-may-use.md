# A moved rank uses only what its first machine has vouched for

**The problem.** On own disks, B39, B102, B114, B806 and B916 were exemptions: for names that look like a search, for looks without an open, for a full ledger, and for files with a late time.

**The rule.** After a move, each answer from an own disk is one that the snapshot vouches for, or comes from a file made since, or stops the run. Only the fixed lists of system and package directories
are exempt, and logs in a listing. The tests are in `spares_inputs` and `old_disks`.

| Was | Is |
|---|---|
| Hidden names, `*.py`, `*.so`, `PATH`, `/var` and what lies directly in `/tmp` counted as searches | The first machine lists the usual places in advance. That list only spares stops. |
| A `stat` or a listing was compared only in a listed directory | Ranks report each look outside the working directory. Snapshots keep names and sizes there. |
| A true copy settled its path | It settles one version. |
| A full ledger or inventory passed | It is a doubt. A file that is used takes the place of one that is not. |
| A file with an `mtime` after the move was new | It must also have been born since. |
| A disk without a journal or extended attributes was judged by its files' times | It is a spare's. Before the first commit, its checksums outlast a new command. |

**Wrong guesses.** Switching on the ranks' lists of uses after every move looked simplest, but their paths have lost their `..`, which nodes of one host need, and the first machine would have
learnt nothing. Putting the directory of each looked-at file into the inventory was built first. It hashed files that nobody reads, and still stopped a run at a flag that both machines had
(`a_flag_that_the_first_machine_lacked_too_may_be_missing_on_a_spare`). Sizes in the listings replaced it.

The machines of the system tests share a boot id, and so most of their disks. A trial with a boot id for each found one more needless stop: a shell that is first started after the move looks at `$OLDPWD`.

The message said to make the file as it was. For a stale file that the job has appended to, the next rollback brings it back, so the message now says to replace the directory.

## A copied directory (B682)
The plan was to compare each file with the piece before overwriting it. But the disk is rolled back and cleaned before any piece is fetched, and a spare may never fetch one. Moving every file
aside until then would have added states to survive a crash in. Instead the list of originals keeps a digest of each file as it was saved, made from one hash for each chunk, so a snapshot reads
nothing more. In a copy, whatever has another digest is set aside. The cost is one more hash of each changed chunk, and a rewrite of that list at each snapshot in which a file has changed.

## An ext4 that is hidden (B102)
An ext4 counts as ordered only if `/sys` shows its journal. Below an overlay, the upper layer is asked if it can be reached. Otherwise every ext4 of the machine must have a journal.
