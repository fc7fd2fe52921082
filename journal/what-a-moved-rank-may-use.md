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

## The exact rules

[The guide](../docs/guides/own-disks.md) has the common cases. These are the details and the rare cases that it leaves out.

Each snapshot lists what lies in the block's directories, and in the other local directories from which it has read a file, with the
hash of each whole file. The hashes are taken in the background, and a snapshot waits up to 5 s for them. A plain `cp` of the same bytes is
as good as the original, and a difference does no harm until the ranks use the path. The spare is left out if they

- open or start a file that differs, or that had not been hashed yet on their first machine;
- look for a name that only one of the two machines has, or list its directory (logs, such as `*.out`, do not count in a listing);
- open a local file in a directory that was not listed, or use a path among more than 100,000 inputs. `--local` has a directory listed from the start;
- look at a local path outside those directories, and get an answer that their first machine is not known to have given: a file's size, whether a name exists, or a listing.

For the last, a snapshot notes the names and sizes in each directory where the ranks have looked, and in those that programs usually search, such as `$HOME`,
`/tmp` and those along `PATH`, up to 50,000 names. What has been made on the spare since the ranks came needs no proof. **Name every local directory
with inputs by `--local`**: otherwise a true copy stops the run too, if the ranks first use its directory after the snapshot.

On one host, what the ranks open through `..` from the spare's directory is compared with what lies at the same way from their first.

That is found out at the restore if they had the file open, and otherwise before the next commit or the job's end. Nothing that they
compute from it is committed. With no other spare, the run stops with 65 and names the file. Copy the right version there, or name it
with `--exclude`, and run the same command.

Before the first commit, the ledger has checksums of what lay in the directories that travel when the block began, and a spare is held to those.
If all blocks together have more than 8,192 entries there, several share a checksum, and a difference in one counts for all of them.
Other directories on the machine's own disks are added as the ranks read from them. As after a commit, a file in one that is not known yet, or for which the ledger had no room, leaves the spare out.
A new command starts from what is there.

Where each machine has a command of its own, each has its own standard input too. A snapshot has the hash of all that rank 0's machine had been given. After a move, rank 0 may
read that much, if the spare's begins with the same bytes. If it reads on in a pipe that had not ended by then, the spare is left out, since nothing shows what would have followed.
Running the command again goes on. With `--hostfile` and `--local-nodes` all nodes get one command's input, so this does not arise.

**Blocks that share a directory**
In a plain run each rank stays on its machine. Two blocks then see each other's local files only if they started in the same
directory, as nodes on one host do. cutline finds that out by itself, and holds the job to it.

- With `--pack`, blocks from different machines come to share a directory. They go on for as long as neither uses a path that the
  other has changed. Opening it, asking whether it exists, and listing the directory that it lies in all count. A directory that
  both have made does not. Otherwise the run stops with 65 before the next commit. Resume it with a machine for each block.
- Packed blocks also share `/tmp` and the like. They stop likewise if one uses the name of a scratch file that the other has made there.
- Blocks that started in one directory and end up in two stop likewise.
- A block that has changed an input stops, with 65, on a machine where that input has other hard links.

**Limits**
In these cases the ranks compute what they would under `mpirun` if they had been placed on the spare, and cutline does not notice that the first machine differed:

- The operating system's files, installed software below `/usr` and `/opt`, and Python's packages are taken to be the same everywhere. A listing is not held to logs (`*.log`, `*.out`, `*.err`, `*.jsonl`).
- A machine is lost before the first commit, and the spare lacks a file, or has other directories, outside the directories that travel, where nothing had been read yet.
- A file was delivered only to the lost machine, after its last snapshot.

A backup that is written over a disk's old files puts back cutline's records together with all that vouches for them, so it passes for the disk itself. Put a backup into a new, empty
directory. A file of lost work that the job never uses again may stay there, as any other file on a spare does.
