# Sharing chunks between snapshots, without sharing their rot or their garbage

Not writing an unchanged chunk again raises two problems.

**Rot.** A constant table is written in the first minute, and every commit for three weeks counts on it. A background
scrub only narrows the time in which a commit can claim a copy that is not there. So a chunk is read back from the
disk and compared each time a new piece borrows it, on both holders. I expected that to be clearly cheaper than
writing. On this disk it is not (8 x 1 GiB: 2.54 GB/s unchanged, 2.25 GB/s new), so locally sharing saves space and
wear, not time. What it does save is the network, which is the limit on real machines: an unchanged chunk costs its
32-byte hash. A model that rewrites all its memory pays nothing for the check, since nothing is borrowed.

**Garbage.** A pack stays while one chunk in it is wanted. Considered, on paper:

- Punching holes: exact, but not every file system can, and the number of files is unbounded.
- A compactor that rewrites packs and indexes: a second writer, with crash cases and races of its own.
- Declining to borrow from a pack that is more than half dead. The bytes are in hand anyway, so they are written
  again, and the old pack goes with the last piece that names it. Nothing on disk is ever modified.

The third is what there is. Its first form had a flaw that showed before it was coded: a quarter of constant data,
moved in with three quarters of fresh, is in a mostly dead pack again two snapshots later, for ever. Moved chunks
therefore get a pack of their own. With 3 constant and 9 changing chunks, successive snapshots write
12, 9, 12, 9, 9, 9, 9, 9 chunks. With a fifth of the chunks changing at random, the packs never held more than twice
the image plus one snapshot's changes; with one chunk changing each time, never more than 66 files. Both are tests.

That rule looked at the previous piece, so it was one snapshot late. Under load, one run in fourteen of the collection
test kept 3.5 times the state where 2 were expected: a few chunks had happened not to change, and held on to a pack of
34 MB. A second rule for such slivers cured that, and then proved to be the only one needed: just before a piece is
sealed, it writes again whatever it borrowed from a pack of which it uses less than half. That costs a second read of
what moves, and is never late (12, 12, 9, 9, ...).

**Stalls.** A copy's connection times out to detect a dead peer, but one write to a sick disk can take longer than
any timeout. Keep-alives from the source are not enough: while the receiver waits for its disk, the source is stuck
in `write`, which times out too. So both sides beat from a second thread, and a writer that stalls listens for beats
before it gives up.

**Scattered changes.** A chunk is 256 KiB of memory, so a tenth of the pages, scattered, changes every chunk, and all of
the state is written and sent. Chunks of one page would cure that, with an index of 4 million entries a piece; that
was not built. Instead a chunk that begins as one did in the last piece is compared with it, page by page. The old one
had to be read back anyway if any of it was to be kept. The pages that differ become a chunk of their own, a *patch*,
so that copying, checking and collecting did not change. The tests in `patches.rs` measure what is written on each holder:

| Which tenth changes | Share of the state |
|---|---|
| The same scattered pages every time | 10%, every time: a patch that is wholly overwritten is dropped |
| Other pages every time, at random | 9-11% for seven snapshots, then 17, 35, 107, 66, 26; 26% on average over 30 |

I had reckoned on 19% for the second: a tenth each time, and everything once in ten. I forgot that chunks start afresh
at different times, which leaves their old packs half dead, so that the rest moves too. **That case misses the bar of
15%.** Longer chains would trade it for space and a slower restore.

**Layers** (`301145a`) cured that. The waste was in starting afresh: after 14 snapshots three quarters of the first version are
dead already, so only the other quarter needs writing again. Now the newest layer takes over what is in use of the oldest.

| A wandering tenth, over 60 snapshots | Written |
|---|---|
| Starting afresh, until `79d6e9a` (over 30) | 26% |
| Folding the oldest layer; a layer goes as soon as it is dead | 18.1% |
| The same, but it goes early only if it is among the newest two | 13.3% |
| **Among the newest four**, so that sets of pages that take turns still cost nothing extra | 13.7% |

I had again forgotten the packs. One small layer in eight dies by chance, its chunk then folds a snapshot later than its
neighbours, and whole packs have to move for its sake. More layers are more reads, so a reader now keeps a window open on each pack.
With 64 MB over 40 snapshots, saving took 0.26 and 0.28 s against 0.58 and 0.30, reading 0.22 s twice against 0.50 and 0.24, and the
disk's peak was 2.7 times the state against 3.3. The machine was busy, so the times show only that it is no slower.

The same commit keeps an index's places in a sorted list instead of a map. With as many chunks as 16 and 64 GB of ranks make, two stores
in one process peaked at 84 and 283 MB, against 108 and 350. **An agent's memory still grows with its images.**

Memory that is rewritten whole gains nothing from the comparison, and would pay a read for it. So after each miss more
chunks are passed over, up to 63 in 64. The price is that some scattered changes just after a long rewritten stretch are
written whole.

## In detail, as of 984b7dc8

This was moved here when the manual was shortened.

### On the disk

DIR/nodes/NODE/pieces/JOB/7-2.piece       the index of block 2 of snapshot 7
    DIR/nodes/NODE/pieces/JOB/RANDOM.pack     chunks, end to end

A piece is a set of named parts (each rank's image, recorded messages and logs; the block's files). A part is a sequence
of chunks of up to 1 MiB, known by a 128-bit hash (AEGIS-128X2's MAC, under a key from the job's secret). An index is `magic | version | length | checksum | body`; the
body lists the parts and says where in which pack each chunk lies.

Nothing is ever changed in place. Packs are written with direct I/O and synced; then the index is written, synced and
renamed, and the folder synced. A crash leaves a whole piece, or garbage that the next start clears.

Of a chunk of memory in which only some 4 KiB pages have changed, only those are kept, as a *layer* on the old chunk.
Beyond 14 layers, or two and a half times the chunk, the newest takes over what is still in use of the oldest. So a scattered
tenth of the pages costs 10% of the state while it is the same tenth, and 14% in the long run if it wanders at random
(`crates/node/store/tests/promises/patches.rs`).

A chunk that an earlier piece holds is neither written nor sent again, but it is **read back and compared** first, on
every holder, so a commit never inherits rot. The exception is unchanged history on a machine's own disk, which would grow
without bound: each snapshot reads back 128 MiB of that, in turn. So with each rank's output so far, and 4 MiB. A new piece moves out of any pack of which it uses less than half. Only the
newest commit (or `--keep K` of them) and the open snapshot are kept.

Allow for up to three times the state of each piece that a node holds: with two replicas, two pieces. A model that
rewrites all its memory needs twice. One that changes a few pages everywhere, and others each time, can need four times.
