# A new data path, a new layout and a site, set aside

After 493d1ef, a large change rebuilt the way from a rank's memory to its two copies, renamed and regrouped the crates, and made a site of
the documents. It never landed. The work went on from 493d1ef instead, with fixes only. The commits of that change (among them 9dfe6c2,
16fef03, 633719b, 9dc93c0, 91a71ba, d80a475 and 75c1699) are not in this history, and this page is written from the notes of the time.

## What was built
Images went through a staging buffer at a paced rate, snapshots were encrypted at rest, and a restore loaded in place while it fetched. The
code for files kept every byte that a rollback took out, and grew to 15,900 lines.

## Its figures
On a quiet machine with every core busy, eight ranks, alternating three times with 653b2d1:

| | Needed | 256 MB: old, 9dfe6c2 | 2 GB: old, 16fef03 |
|---|---|---|---|
| Worst pause, ms | 100 | 797, 75 | 3,512, 687 |
| Worst pace | 50% | 9%, 34% | 3%, 16% |
| Cost of a snapshot, in copies of memory | 8 | 21, 11 | 39, 10.5 |
| Extra memory | 105% | 43%, 92% | 46%, 106% |

At 2 GB the median pause was worse than before, 415 ms against 127. A later build, 633719b, paused for 57 to 107 ms at 256 MB. On three
separate machines the pause was 46 to 388 ms, and only with a limit on the copies that made a commit five times slower.

## Why it was set aside
- It did not keep the promise about the pause, for which it was built.
- `make soak` failed at 9dc93c0: the journal grew from 33 to 70 MB in 84 restores.
- Two of its 1,122 tests failed in the last run. `mpi_io_comes_out_the_same` was B71, which 493d1ef has too. The other was a wrong file after a rollback.
- A rewrite of the code that saves memory is where a silent wrong answer would hide, and every known bug had been diagnosed at 493d1ef.

Its bug fixes are taken over one by one, each with its test and its own page in [the list of bugs](README.md#bugs).
