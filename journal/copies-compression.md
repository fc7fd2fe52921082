# Compressing copies

**Problem.** On a slow link the copy decides L. Compressing only then would seem to cost nothing where it does not help.

**Built** (`7aba6a7`, with `CUTLINE_TRIAL=lz4`): LZ4 on each chunk, while sending has lately been slower than 500 MB/s.
Four ranks of 64 MB on 2 nodes, behind 1 Gbit/s, on a busy machine; three snapshots each. Pages of zeros are left out of
an image in any case.

| The state | | L (s) | Agents' time (s a GB) |
|---|---|---|---|
| A smooth field of doubles | never | 2.6, 2.3, 2.2 | 2.2, 2.5, 2.5 |
| | LZ4 | 2.1, 1.9, 2.0 | 5.3, 5.3, 4.9 |
| The same, half of it a fill value | never | 2.6, 2.4, 2.2 | 2.3, 2.8, 2.3 |
| | LZ4 | 1.2, 1.1, 1.2 | 3.6, 3.7, 3.5 |

It does shorten L, by half at best. But at the reference load a second of C costs as much goodput as 90 seconds of L
(`C/T` against `L/M`). Scaled to 16 GB on 8 cores, the better case saves 65 s of L at this link's speed and adds 2.4 s
of C, which is worth 220.

**Chosen:** never. It would win on a slow link with cores to spare, and with state like the second.
