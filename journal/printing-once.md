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
By byte offset, a timing that gains a digit in the second life would tear every later line. So lines are counted.
That alone has a hole: if the lost life printed *more* lines, say a backtrace, the new life's result would be
swallowed in their place. The printer therefore keeps a hash of the words of its last 1,024 lines, numbers left
out, and prints a line after all if it does not look like the one before it in that place.

The hole that remains: a program whose second life prints *other numbers* in the same words shows the first
life's, live. The per-rank logs always hold the surviving history.

## Lines that die with their node
Holding the commit until the printer has caught up would let a stopped pager stop all snapshots. Instead each
rank's log is a part of its piece, with a bookmark of what had been printed. The log only grows, so all of its
chunks but the last are shared with the snapshot before.
