# Making the example climate chaotic

The coupled model exists to make any error visible, so we measured how fast one grows, by moving values of the air's
height field to the next floating-point number early in the run and comparing the strongest wind that is printed.

| Jet speed, width, ripple lifetime, drag time | Difference in the wind (m/s) |
|---|---|
| 60 m/s, 0.08, 20 min, 8 days (first guess) | 7e-15 on day 60, 7e-11 on day 200 |
| 90 m/s, 0.07, 1 h, 8 days | 2e-13 on day 60, 5e-11 on day 120 |
| 100 m/s, 0.10, 1 h, 12 days | 5e-13 on day 60, 1e-10 on day 120 |
| 90 m/s, 0.05, 2 h, 15 days (chosen) | 2e-13 on day 60, 1e-9 on day 120 |

(The first row moved one value on day 20, the others one row of values on day 10.) The first guess looked stormy but
was so well damped that errors barely grew. With the chosen one they double about every five days.

Sums are taken on one rank over the gathered field, and not by `MPI_Reduce`, so the output is the same for all rank
counts and does not depend on which reduction algorithm an MPI picks.
