# Printing each line once

## The problem
Output must appear live, yet a restored rank writes again what it wrote since the cut. And the machine that
prints may be any of them, so lines that a rank wrote before its cut may die unprinted with its node.

## Where the stream stands at the cut
The pause must not wait for the agent, so the rank has to know by itself how much it has written.

1. *Count in the `write` detour.* Misses what the rank's children write.
2. *Let the keeper drain the pipe and pass it on.* Ordering is then free, but a crash between its read and its
   send loses exactly the lines that explain the crash.
3. *Give the rank a regular file.* gfortran buffers and seeks on one, so the program would behave differently.
4. *A shared counter.* The agent counts what it has taken from the pipe, under a sequence lock, and the keeper
   adds what is still in it. Chosen; the others were not built.

## What counts as a repeat
This section is history: counting lines lost results, and [comparing-output](comparing-output.md) has what took its place.

By byte offset, a timing that gains a digit in the second life would tear every later line. So lines are counted.
That alone has a hole: if the lost life printed *more* lines, say a backtrace, the new life's result would be
swallowed in their place.

The first cure was wrong. It printed a line after all if its words, numbers left out, differed from those that had
been printed in that place. An independent check with lines of random width then saw 115 lines twice, in three runs
of three, and a host name or a weekday would have done the same. Now such lines are only held back, and are printed
if the stream *ends* short of what was printed before.

What remains: where the second life prints other text, the first life's is what was shown live. The per-rank logs
always hold the surviving history.

## Lines from a node that was given up
The same check froze a node for 8 s. On thawing, its ranks ran on for a moment, found their files rolled back, and
their complaints were printed as the job's. Lines now leave a node only under the lease that guards its files.

## Lines that die with their node
Holding the commit until the printer has caught up would let a stopped pager stop all snapshots. Instead each
rank's log is a part of its piece, with a bookmark of what had been printed. The log only grows, so all of its
chunks but the last are shared with the snapshot before.

## A new printer without a restore
The notice that lines may repeat came with a new coordinator's first restore. But a coordinator that hosts no ranks is
replaced without one, and a batch that it had printed and not yet confirmed went to its successor, who printed it again
in silence. Two of five runs of chaos in quick succession showed it (seeds 108 and 111). A node now marks a batch that
follows an unconfirmed one, and a printer that finds news in it gives the notice first. A notice at every election would
have been simpler, and nearly always idle.

## A printer that was replaced
Once in about 60 runs with cut links, a coordinator that had been replaced and had rejoined printed a line five seconds after its
successor. We take it for a batch that TCP was still retransmitting on an old connection. A printer now drops its connections when its node
finds another to print at.
