#!/usr/bin/env python3
"""B95; P7: the program keeps over half its pace during a snapshot. It judges by the clock, so it needs a quiet machine, and is not in `cases.txt`.

Each core, up to eight, has a rank that rewrites 256 MB and waits for the others after every 2 MB. The worst 200 ms of three snapshots
are held against the usual 200 ms before them. It is void if the pace is uneven without any snapshot.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

import bisect, statistics
MODEL = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static double times[1 << 20];
int main(int argc, char **argv) {
    int rank, steps = 0, ends = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    unsigned long *state = calloc(128, 2 << 20);
    for (; !ends && steps < 1 << 20; steps++) {
        for (unsigned long *at = state + (steps % 128 << 18), *end = at + (1 << 18); at < end; at++)
            for (int round = 0; round < 3; round++) *at = (*at ^ *at >> 29 ^ (unsigned long)at) * 6364136223846793005ul;
        struct timespec now;
        clock_gettime(CLOCK_REALTIME, &now), times[steps] = now.tv_sec + now.tv_nsec / 1e9;
        if (rank == 0 && steps == 1000) puts("warm"), fflush(stdout);
        int asked = rank == 0 && steps % 100 == 0 && !access(argv[1], F_OK);
        MPI_Allreduce(&asked, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    for (int step = 0; rank == 0 && step < steps; step++) printf("%f\n", times[step]);
    return MPI_Finalize();
}
"""
cores = sorted(os.sched_getaffinity(0))[:8]
os.sched_setaffinity(0, cores)
job = Job(f"--local-nodes 2 --interval off --exclude {CUES}", f"-n {len(cores)} {build(MODEL)} {CUES}/go0")
job.until(lambda: "warm" in job.out.read_text(), 120) or void("the job did not start")
warm = time.time()
time.sleep(5)
first = time.time()
for _ in range(3):
    snapshot(job)
last = time.time()
finish(job) == [0] or void(f"the job has failed: {job.said()[-300:]}")

times = [float(it) for it in job.out.read_text().split()[1:]]
steps_from = lambda start: bisect.bisect(times, start + 0.2) - bisect.bisect(times, start)
windows = lambda start, end: [steps_from(start + n / 100) for n in range(int((end - start - 0.2) * 100))]
before = windows(warm, first)
usual = statistics.median(before)
min(before) > usual * 0.7 or void(f"without a snapshot the pace already falls to {min(before) / usual:.0%}")
worst = min(windows(first, last)) / usual
(held if worst > 0.5 else broken)(f"in the worst 200 ms the program kept {worst:.0%} of its pace")
