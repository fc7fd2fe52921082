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
| Each file is asked each question once. Duplicates, and the last cut's descriptors, are looked up and not searched for. | A descriptor takes 7 calls, down from some 22, and a library 6, down from some 65. The pause halves: from 313 to 135 ms for 5,000 files, and from 68 to 29 ms for 300 libraries. It did nothing for 750 mappings. |
| The mappings that an image leaves out are sorted. | Comparing all pairs had been 36% of the pause with 750 mappings. |
| With over 100 files, their names are not searched for again just before the pause. | It saves some 12 calls for each file, or several requests on a server. That was no part of the rank's own stop, but peers that had cut were waiting. It was not timed. |
| The checkpointer gives way to a `fork`. | The longest stop fell from 1,000 to 80 ms, which is the cut. |
| The notes are read once for all watched files. | The first snapshot after a restore with 750 mapped outputs took 8 to 14 s. Before, it had not ended after 100 s. |

The second search exists because a name can change after the first. A change after the last search has always cost that snapshot and nothing else, since the seal checks every name.
Leaving the search out widens that window, so a rank searches twice again after any snapshot that it has not sealed.

## What stands in the way

With 5,000 open files, `perf` gives a fifth of the remaining pause to `readlink` in `/proc`, an eighth to `statx`, and a sixth to comparing paths with the job's rules.
The next step would be to keep each file's name and class from the first search, and to check only its status in the pause. That could halve it again. It was not built, since it must also notice a directory
that is exchanged for a link, and a mistake there makes a commit that cannot be restored. Reading the links through an open directory saved too little to tell from noise.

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
