# What a rank with many files does while it stands still (B3231, B3473, B3620)

## The problem

Several fixes had put work into the pause without timing it, and a rank with 5,000 open files stood still for over 100 ms. I ran a small program that times itself under the release d929322e
and under 3884f546, which has those fixes, side by side on a busy machine. Each cell has the median of five snapshots' longest stops, in ms.

| The rank | d929322e | 3884f546 | What that says |
|---|---|---|---|
| has 10 files open | 4 | 4 | |
| has had a child | 5 | 5 | Reading the shared page's sets of ids costs nothing that shows. |
| has 5,000 files open | 272 | 275 | The clone's closing of them is 1.4% of the pause, by `perf`. |
| has loaded 300 libraries | 65 | 61 | Their new `stat` is outside the pause. |
| has 750 outputs mapped | 95 | 112 | |
| forks, with 2,000 files open | 145 | **719** | The `fork` waits for the seal (B3620). |

So only the wait of a `fork` was new, and the rest was old. On a file server each close in the clone can be a request. That was not timed.

## The changes

| Change | What it gains by itself |
|---|---|
| Each file is asked each question once. Duplicates, and the last cut's descriptors, are looked up and not searched for. | A descriptor takes 7 calls, down from some 22, and a library 6, down from some 65. On a quiet machine, in one run each, the pause with 5,000 files fell from 381 to 136 ms. On the busy one it fell from 68 to 29 ms with 300 libraries, and not at all with 750 mappings. |
| The mappings that an image leaves out are sorted. | Comparing all pairs had been 36% of the pause with 750 mappings. |
| The names of local files are found and judged by the search before the cut. | It takes `readlink` and the comparing of paths out of the pause, which had been two fifths of what was left. Together with the sorting, it took the pause with 5,000 files from 136 to 55 ms on a quiet machine. |
| The checkpointer gives way to a `fork`. | The longest stop fell from 1,000 to 80 ms, which is the cut. |
| The notes are read once for all watched files. | The first snapshot after a restore with 750 mapped outputs took 8 to 14 s. Before, it had not ended after 100 s. |

All of them together gave this on a quiet machine, as the longest stop in each snapshot, in ms. Each cell is one run of five snapshots, and not the usual three, except that the first of the new build is two.
That build still left out the second search, which lies outside the rank's own stop. The first row is `quiet/b3231_pause_grows_with_open_files.py`, and its two builds ran on two machines of one kind.

| The rank | 3884f546 | b8024d07 |
|---|---|---|
| has 5,000 files open | 329 to 393 | 50 to 66 |
| forks, with 2,000 files open | 614 to 1,352 | 31 to 61 |
| has 750 outputs mapped | 75 to 128 | 37 to 52 |

## What failed

A rank searches for its files' names when it is prepared, and again just before the pause. The second search is no part of its own stop, but peers that have cut wait for it: some twelve calls for each file,
or several requests on a server. I left it out for ranks with over 100 files, since a comment said that the seal catches a name that is missed. It did not for a file from `O_TMPFILE`, and independent testing
got a wrong result from that ([B3662](bugs/bug-3662-linked-tmpfile-comes-back-detached.md)). The change was taken out. A safe form would skip only the files that the pause finds unchanged, and try the cut again for any other.

## What stands in the way

Each open file still takes six calls: its status, its handle, its offset, two kinds of flag, and a look at its name. One on a file server takes a `readlink` too. The look at the name cannot go,
since a rename by another process leaves no sure sign. Nor can the `readlink` for one file of each directory, which shows a directory that has been exchanged for a link.
Reading the links through an open directory saved too little to tell from noise.

Each small mapped output also takes five calls for its fence, which moves page tables aside however few there are.

## Memory that has never been used

Pauses of over 800 ms have been seen in a fresh machine's first job. This virtual machine gives memory back to its host once that has been free for a few seconds. A plain program that touches 1 GB of huge pages
shows what that costs, three times each:

| The memory | Seconds for 1 GB | Huge pages that took over 1 ms, of 512 |
|---|---|---|
| was freed a moment ago | 0.05 to 0.08 | 1 to 3 |
| has been free for 8 s | 1.7 to 2.1 | 416 to 482 |

The cut itself takes few new pages: page tables, and about 1 MB for 5,000 files. But each page that the program changes before the clone has saved it is copied into a new one, and the ring is new in a first snapshot.
At 4 ms for a huge page, three in a row are a gap, and 400 MB of them are 800 ms. That fits the sum of many short gaps that was seen, and is no proof. Touching that memory beforehand was not tried.
