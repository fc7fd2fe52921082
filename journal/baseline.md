# The baseline

Commit `961cb86771b8ce267d2bbdd48e6ed89390129d13` is the version that later ones are measured against. It survives the
death of a rank or a node in every phase (`tests/tests/phases.rs`), replays recorded messages, carries LAMMPS through
ten node losses, and measures itself with `cutline bench` ([how](../docs/benchmarks.md)).

## Figures

Release build, 17-byte messages, one 32-core Xeon virtual machine with one disk, Linux 6.18. **The machine was shared
with compilers and other fault tests throughout**, at the load averages shown. Every run that we made is listed, and
every one gave stock Open MPI's answer. Cells are median (least to most); the pause and noise are in ms, C, L and R in s.

| Commit | Ranks x state, nodes | Load | Pause | Stock noise | Gate | o (%) | C | L | R |
|---|---|---|---|---|---|---|---|---|---|
| `69b2351` | 4 x 256 MB, 2 | 34-69 | 26 (19 to 34) | 0 | pass | 0.3 (-1.4 to 2.0) | 0.13 (0 to 0.55) | 3.1 (2.4 to 4.5) | 6.9 (6.8 to 7.1) |
| `69b2351` | 2 x 2 GB, 2 | 34-77 | 54 (47 to 73) | 0 | pass | -0.5 | 2.1 (1.1 to 3.8) | 22 (13 to 26) | 15 |
| `961cb86` | 8 x 256 MB, 4 | 63-74 | 40 (19 to 861) | 0 (0 to 26) | fail | 13 (-10 to 35) | 0.15 (-2.2 to 7.2) | 4.8 (4.0 to 7.1) | 6.2 (5.4 to 27) |
| `961cb86` | 8 x 256 MB, 4 | 39-48 | 43 (25 to 1457) | 0 (0 to 14) | fail | 30 (-2 to 34) | 0.25 (-2.2 to 8.8) | 8.1 (4.1 to 19) | 7.1 (6.9 to 38) |
| `961cb86` | the same, at raised priority | 69-82 | 52 (19 to 88) | 40 (0 to 1301) | void | -4 (-57 to 48) | 1.1 (-0.3 to 2.9) | 16 (8.9 to 23) | 8.0 (5.9 to 10) |
| `961cb86` | 4 x 256 MB, 2 | 80-171 | 478 (17 to 3447) | 66 (0 to 130) | void | 80 (-26 to 187) | 5.4 (-24 to 10) | 13 (6.0 to 30) | 0 (-24 to 23) |
| `961cb86` | 2 x 2 GB, 2, stores in memory | 80-171 | 581 (417 to 2194) | 0 | fail | 6.5 | 5.0 (4.2 to 8.1) | 14 (13 to 17) | 11 |

Finding a silent node took 4.2 to 4.4 s in all of them, and the meter read its 150 ms stop as 150 to 154 ms.
`--history` at load 80-171 told nothing: 15 s stock, 26 to 29 s without the journal, 10 to 33 s with it.

## What this shows, and what it does not

The pause gate passed at both sizes on `69b2351`, a quarter of an hour before the baseline, in the two runs that
happened to have free cores. **It has not been shown on the baseline commit itself.** The gate assumes a core for each
thread, and there were up to five runnable threads for each core. Negative values of C and R say that the speed
between snapshots was itself swinging. So contention is our explanation of the long pauses, but it is not proved: the
stock run follows the protected one and does not meet the same load, and in three failing runs it was quiet.

To compare a later version with this one, build both and run `cutline bench` on a machine that does nothing else.

## Wrong guesses

- `nice` did nothing for the second 8-rank run: this kernel shares processors between sessions first. Raising the
  session's own weight helped the protected run, and not the stock one, whose daemons started sessions of their own.
  That also gave the stock runs above a larger share of a busy machine; the benchmark now keeps them in its session.
- Plain `mpirun` on one machine is no fair yardstick, since it uses shared memory where local nodes use TCP. Four ranks
  sending flat out took 0.6 s that way, and 1.2 s as two pretended hosts. The benchmark uses the second.
