# Never running out of memory for a snapshot

**Problem.** Each page that the program changes before it has been written is held twice. A program that fills more than half of
its memory and outruns the disk would be killed, and the only guard was that the kernel should kill the clone first. A batch
system ends the whole step at any such kill.

**Options.** Giving the snapshot up is safe, but such a program would never get one. Refusing at launch cannot tell how fast the
program writes. `SIGSTOP` from the agent stops the keeper too, and the program can see it. So the keeper parks the program's
threads, as for a cut, until the writer has freed enough. That breaks the promise about the pause, on purpose: the time is added
to the pause that is reported, and there is a warning.

The keeper can be held up by a disk, and something else may want the memory, so the clone watches too and gives up at a quarter of
the reserve. It also gives up if it has held the program for ten seconds without writing a byte.

**Seen.** Two ranks that rewrite 200 MB each without rest, in a control group of 480 MB: three commits out of three, no kill, and the
restore is right. With the 200 MB in shared mappings, which must be copied whole, and 560 MB: the snapshot is given up, and nothing is
killed. Both ran under the first version of control groups; the second has only been tried against its files' formats. The machine's
own limit goes through the same code, but no machine was filled.

**A wrong guess.** At first a snapshot that was given up went on copying shared mappings, as that is how fences come down.
