/* Teams of changing size share a grid and keep private state.   build with: -fopenmp -lm */
#include "habit.h"
#include <math.h>

enum { CELLS = 4096, STEPS = 3000 };
static double grid[2][CELLS];
static int steps_seen;
#pragma omp threadprivate(steps_seen)

int main(void) {
    long entries = 0;
    for (int step = 0; step < STEPS; step++) {
        double *from = grid[step % 2], *to = grid[1 - step % 2];
#pragma omp parallel num_threads(2 + step / 40 % 4)
        {
#pragma omp for schedule(dynamic, 256)
            for (int cell = 1; cell < CELLS - 1; cell++) to[cell] = sin(from[cell - 1] + cell) + from[cell + 1] / 2;
#pragma omp critical
            entries++;
#pragma omp master
            CHECK(steps_seen++ == step);
        }
        if (step % 100 == 0) printf("%d %a %ld\n", step, to[CELLS / 2], entries);
        pace();
    }
}
