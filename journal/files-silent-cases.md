# Six ways to a wrong result that went unnoticed

[files.md](../docs/reference/files.md) ended with six of them. Each was to become a right result or a stop, without stopping ordinary jobs.
Each test was seen to fail first. Nothing was timed.

## Names that cannot be found
A removal that was recorded as a copy, of a file with other names, now stops the rollback that would undo it. Stopping only if the file
had been written to was considered, but the repeated work may write where the lost work had not yet.

An *open* file whose other names cannot be found would come back as a copy from every snapshot taken then. Refusing at the restore would
lose the run. So the snapshot is spoiled, and the one before, which has the file under its old name, stays.

## An input that is changed and then let go
Carrying its other names along needs a search at every removal of a linked file, and may still fail. Instead the inventory remembers
that the path was changed before it was taken away, and the new machine looks whether *its* copy has other names. A job whose inputs
have one name, or that only deletes or renames them, is not stopped. One false alarm remains: where the journal is on another file system, a removal copies the file, which looks like a change.

## An input that is renamed first
Its other names kept the old bytes if the job then wrote to it, before the move or after. Stopping for the renaming alone would stop every
job that sets a linked restart file aside. Stopping at the write needs a memory of the parting on each disk, and misses a write by
another name. So the new disk's own copy is renamed too, and written in place, which is right in all of these. Only if two of the names that it
has had are linked files there does the restore stop. The test also showed that a link which the job made to an input, with a name that
sorts first, took the input's place and parted it from its other names. Inputs are now packed first.

Running the random test of links for 700 seeds instead of 60 then found a case that was on no list. The agent learnt what was in a renamed folder by looking
there when it saved. If the folder had moved on by then, its inputs did not travel, and stayed under the old name on the new disk. The rank now
records them before it renames, at the cost of a `stat` and a small record for each.

## Names on a network file system
The count of links there includes the name that a client makes up for a deleted file that is open, so it was not trusted, and an open file
that had lost its name always came back as a copy. Such names are now looked for, where the old name was, and subtracted like those in the
journal. Run on MooseFS, which makes up none; the part for NFS is unproved.

## What another block has left
Stopping the restore whenever a disk has another block's changes would stop most moves to a used machine, and nearly none of them would
have gone wrong. So ranks are given the list, and are refused when they open one of those inputs while it is still as the other
block left it. Emptying it first is allowed, since that is how outputs of an earlier run are overwritten. [A wider rule](files-strangers.md)
has since replaced this.

## The emptied working folder
The trace that serves a machine's other disks lies in `--dir`, so it now also takes the paths beside the working folder. That costs one more sync
for the first use of such a path. New files are removed, and a changed input stops the restore. If `--dir` is full, waiting would hold up an ordinary job for
the sake of a rare one. The rank empties the node's note instead, which takes no room, and from then on an emptied working folder stops the restore.

## Private mappings and children
Private mappings are read from the memory map when a snapshot is announced, and noted as they are made from then on. A child hears of no
announcement and runs no code of ours at its end, so it sets one of 16,384 bits for each file that it maps. A single flag would
have spoiled a snapshot whenever a helper ran while another rank wrote its log.

## A machine that has lost both its `--dir` and its journal
This was first given up as impossible to notice: nothing on the machine says that the job was there. But the ledger knows two things, and
the working folder can know a third.

1. **Keep every touched path off the machine,** at a peer or in the ledger. Exact, but each new name would wait for the network, and
   4,000 ranks with scratch files would not fit in the ledger.
2. **Mark every file** with an extended attribute. Programs would see and copy the marks, and they would have to be found again at the end.
3. **Know the disk again** by its identity. Machines made from one image have the same.
4. **Use what costs a running job nothing.** This was built.
   - The ledger knows that ranks have run, so a *shared* journal must exist, whoever looks for it.
   - The note in `--dir` has a copy in one attribute of the working folder, which outlives any deleting of what is in it.
   - The ledger knows when the job was founded. A journal that begins in a later incarnation is blind to the time between. If the job goes on to
     change a file that no snapshot has, and that was last written in that time, it is stopped. Repeated work changes what the lost work changed,
     so this finds the leftovers without knowing their names.

The last rule cannot tell a leftover from an input that was copied to a replacement without its times. So it spares the working folder, where the
attribute has already spoken and where a restart file is commonly overwritten, and it spares reading. That leaves one case, which files.md names.
