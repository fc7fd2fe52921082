# The baseline

Commit `961cb86771b8ce267d2bbdd48e6ed89390129d13` is the version that later ones are measured against. It survives the
death of a rank or a node in every phase (`tests/tests/cluster/phases.rs`), replays recorded messages, carries LAMMPS through
ten node losses, and measures itself with `cutline bench` ([how](../docs/reference/benchmarks.md)).

**On a quiet machine the baseline missed the 100 ms pause gate in one snapshot of six, with 112 ms. The later commit
`c3df58d` met it in all six, with 35 ms at worst.** Both meet the file journal's bar. Neither has shown 98% goodput.

These figures came from the first benchmark, which gave the agents free cores and could not resolve o.
[journal/early-performance.md](early-performance.md) measures the same commit with today's: o is 2.7%, and with every core busy
C is 20 s at 8 x 2 GB, so the projection below was too kind. To repeat that, build the commit and pass it as `--cutline`.

## On a quiet machine

Release builds, 17-byte messages, a 32-core EPYC virtual machine with one disk, Linux 6.18. It ran nothing else, though
its host had other tenants. The commits took turns, with one `cutline bench --repeats 1` for each row. Every sample is
listed, in order of size. The pause is in ms; C, L and R are in s.

| Commit | Ranks x state, nodes | Pause | Gate | o (%) | C | L | R |
|---|---|---|---|---|---|---|---|
| `961cb86` | 8 x 256 MB, 4 | 21, 28, **112** | **fail** | 5.8 | 0.44, 0.68, 1.4 | 3.7, 3.9, 6.1 | 6.5 |
| `961cb86` | 2 x 2 GB, 2 | 23, 43 | pass | -1.8 | 1.2, 3.0 | 9.3, 10 | 11 |
| `961cb86` | 4 x 2 GB, 2, stores in memory | 43 | pass | -4.6 | 5.2 | 19 | 11 |
| `c3df58d` | 8 x 256 MB, 4 | 25, 26, 28 | pass | 3.7 | 0.13, 0.33, 0.38 | 3.7, 3.8, 4.2 | 7.9 |
| `c3df58d` | 2 x 2 GB, 2 | 21, 35 | pass | 1.5 | 1.4, 2.5 | 6.5, 15 | 10 |
| `c3df58d` | 4 x 2 GB, 2, stores in memory | 23 | pass | 1.1 | 2.2 | 8.4 | 7.7 |

Every run gave stock Open MPI's answer, and the stock runs' noise was 0. Finding a silent node took 4.2 to 4.4 s, and
the meter read its 150 ms stop as 150 to 151 ms. Eight ranks of 2 GB were not run.

**The 112 ms is not explained.** The figure sums all of a rank's gaps of 10 ms or more until the commit, whatever their
cause. During that run and the history runs after it, the virtual processors waited 24 s in all for the host's, against
6 s in the later commit's turn and under 1 s in the rest. So we suspect the host. But the stock run was quiet, and the
single gaps were not kept. Three snapshots a size are too few to say that the later commit cured anything, or is faster.

### 1 GB of history

`cutline bench --history --repeats 2`, twice for each commit, with a snapshot every second. The bar is 5%. In seconds:

| Commit | Stock | Without the journal | With it | Change in the median |
|---|---|---|---|---|
| `961cb86` | 7.2, 7.2, 7.5, 9.3 | 10.0, 10.3, 10.4, 11.9 | 8.9, 9.7, 10.3, 10.5 | -4% |
| `c3df58d` | 6.9, 7.4, 7.9, 8.2 | 9.0, 9.3, 9.4, 9.8 | 7.4, 8.8, 9.4, 10.0 | -2% |

The worst of the four benchmarks, taken alone, gave +4%. The journal cannot make a run faster: single runs scatter by
more than the bar, and the run without it always goes first.

## Goodput: a projection

The reference load is 4,000 ranks of 2 GB on 500 machines, with a failure every M = 6 hours. No such run has been made.
This is `1 - loss`, where `loss = o + C/T + (T/2 + L + R)/M` and `T = sqrt(2 C M)`. It assumes that:

- C is the median of the three samples at 2 GB, and stays so with 8 ranks to a machine and 500 machines;
- each machine's 16 GB moves at 500 MB/s, on disk and network, and one disk writes two pieces, so L = 64 s;
- a spare is ready, and R = 42 s: 4 to notice, 32 to fetch and 6 to load.

| Commit | C | T | If o were 0 | With o as at 2 GB | With o as at 8 x 256 MB |
|---|---|---|---|---|---|
| `961cb86` | 3.0 s | 360 s | 97.8% | 97.8% (o below 0, taken as 0) | 92.1% (o = 5.8%) |
| `c3df58d` | 2.2 s | 305 s | 98.1% | 96.8% (o = 1.3%) | 94.4% (o = 3.7%) |

The target of 98% needs o near 0.5% and C near 1.2 s. L and R matter less: this machine's own would add 0.4 points.
o matters most and is known worst. Each value comes from about ten steps, and the negative ones show an error of
several points, so the table does not rank the two commits.

## Earlier, on an overloaded machine

A 32-core Xeon shared with compilers and fault tests, at up to five runnable threads a core. Cells are median (least
to most). Negative values of C and R say that the speed between snapshots was itself swinging.

| Commit | Ranks x state, nodes | Load | Pause | Stock noise | Gate | o (%) | C | L | R |
|---|---|---|---|---|---|---|---|---|---|
| `69b2351` | 4 x 256 MB, 2 | 34-69 | 26 (19 to 34) | 0 | pass | 0.3 (-1.4 to 2.0) | 0.13 (0 to 0.55) | 3.1 (2.4 to 4.5) | 6.9 (6.8 to 7.1) |
| `69b2351` | 2 x 2 GB, 2 | 34-77 | 54 (47 to 73) | 0 | pass | -0.5 | 2.1 (1.1 to 3.8) | 22 (13 to 26) | 15 |
| `961cb86` | 8 x 256 MB, 4 | 63-74 | 40 (19 to 861) | 0 (0 to 26) | fail | 13 (-10 to 35) | 0.15 (-2.2 to 7.2) | 4.8 (4.0 to 7.1) | 6.2 (5.4 to 27) |
| `961cb86` | 8 x 256 MB, 4 | 39-48 | 43 (25 to 1457) | 0 (0 to 14) | fail | 30 (-2 to 34) | 0.25 (-2.2 to 8.8) | 8.1 (4.1 to 19) | 7.1 (6.9 to 38) |
| `961cb86` | the same, at raised priority | 69-82 | 52 (19 to 88) | 40 (0 to 1301) | void | -4 (-57 to 48) | 1.1 (-0.3 to 2.9) | 16 (8.9 to 23) | 8.0 (5.9 to 10) |
| `961cb86` | 4 x 256 MB, 2 | 80-171 | 478 (17 to 3447) | 66 (0 to 130) | void | 80 (-26 to 187) | 5.4 (-24 to 10) | 13 (6.0 to 30) | 0 (-24 to 23) |
| `961cb86` | 2 x 2 GB, 2, stores in memory | 80-171 | 581 (417 to 2194) | 0 | fail | 6.5 | 5.0 (4.2 to 8.1) | 14 (13 to 17) | 11 |

`--history` at load 80-171 told nothing: 15 s stock, 26 to 29 s without the journal, 10 to 33 s with it.

## Wrong guesses

- `nice` did nothing for the second 8-rank run: this kernel shares processors between sessions first. Raising the
  session's own weight helped the protected run, and not the stock one, whose daemons started sessions of their own.
  That also gave the stock runs above a larger share of a busy machine; the benchmark now keeps them in its session.
- Plain `mpirun` on one machine is no fair yardstick, since it uses shared memory where local nodes use TCP. Four ranks
  sending flat out took 0.6 s that way, and 1.2 s as two pretended hosts. The benchmark uses the second.
- We put all the long pauses down to our own load. Those of seconds did vanish on the quiet machine; one miss remained.
- We thought that `make build` installed all it needs. On a fresh machine it lacked `libprotobuf-dev`, which must be
  installed by hand to build the baseline.
