# Comparing redone output by its content

This replaces "What counts as a repeat" in [printing-once](printing-once.md).

## The problem
Repeats were recognised by their line number. That is right only if the redone work prints as many lines as the lost work did. A program
that prints "still waiting" while a peer is late does exactly the opposite: the lost work always ends with such lines, because a peer has
died. In three runs of three, 13 to 15 of 300 results never reached standard output, and the exit code was 0. A seed that was printed
before the loss was also not the one that the results came from.

Our wrong guess had been that a line printed twice is as bad as a line lost, so that timings which differ should be hidden. It is not:
a reader can see a double, and cannot see a gap.

## What to compare with
The printer has to know what it printed after the cut, which can be any amount. None of these was measured; the first three were dropped on paper.

1. *One running hash for each stream.* It needs no space, but tells only at the end of the redone work whether anything differed, and not where.
2. *A hash for each line, in memory.* It needs a bound, and the lines that a bound drops are the oldest, which a restore needs first.
   It also dies with the process, and does not cover a line that was printed in part.
3. *Hashes that are thinned out as they age.* This is bounded, but a difference is found late, and the node must then be asked to send again.
4. *The bytes themselves, in a file, each at its offset in the stream.* Chosen. The file's length is how far the stream was printed, so there
   is no other state. Damage, a hole or a lost write does not match, and so repeats a line instead of dropping it. That is why the file needs no
   checksum and no sync.

The price is a second copy of the output. Nodes tell the printer which offsets no kept snapshot will send again, and it punches those out of
the file. If the disk is full, up to 64 MB stay in memory. The files are in a directory named after the job, so that a second run of the same command
can never be taken for a repeat of the first.

The test of a full archive found a fault in this. A write that the disk took only in part left the file ending inside a line, and the next command
printed the other half of that line on its own. The file now gets its length first, so the missing bytes are a hole, and 128 KB are reserved ahead of its end.

## One notice
A node marked each batch that followed an unconfirmed one, and the new printer gave a notice for each such batch: 91 on 96 machines. The printer now decides
alone, and gives at most one for each restore and each change of coordinator.

A coordinator that had been frozen printed the batches in its sockets when it woke. It now prints under the lease that it grants to the ranks, which ends
before it can be replaced. A freeze between that check and the write cannot be excluded, so it checks again afterwards and then gives a notice.

## The end of committed output
The last lines are in no snapshot. We considered three ways to print them.

1. *Take a last snapshot.* This costs a whole snapshot, and never ends if a rank has left a child behind.
2. *Print after the ledger says that the job has finished.* No rollback can follow, but a machine that dies then takes lines with it, under exit code 0.
3. *Print once every block has exited and synced its files, and finish when that is done.* Chosen. A death in between causes a restore, which may repeat lines
   with a notice, and loses none.

When the program fails, the ledger already has the end, and the rest is printed while the nodes leave. At first that stopped with the lease, after
29 of 40 million lines. Nothing can be rolled back any more by then, so the lease no longer applies, and the printer stays while output keeps coming.

A snapshot's bookmark is written before its commit, so in this mode it never covers the snapshot's own lines, and a new coordinator would print a whole
interval again. Blocks therefore report which commit they have printed, and the bulletin tells all nodes.

## Children at the end
We had assumed that `mpirun` ignores what a rank leaves behind. It does not: with Open MPI 4.1, `(sleep 3; echo late) &` keeps it waiting, and the line is printed. Only a
child that has closed the job's output is left running. cutline now does the same. It cannot wait for the end of the pipes, because a rank that has exited
stays to be saved and keeps them open, so it looks in `/proc` for descendants that have them. Our first version waited for such a child while its rank was still there, which never ends for a child that waits for the
rank to go (`tail --pid`). Now the rank is ended first, once all blocks have exited and no snapshot needs it. The same search names the child that holds up a snapshot.
