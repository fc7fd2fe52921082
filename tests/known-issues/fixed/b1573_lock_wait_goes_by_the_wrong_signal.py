#!/usr/bin/env python3
"""P19: whether a signal ends a wait for a lock depends on that signal's SA_RESTART, and not on SIGALRM's.

Two ranks add 1 to a counter under flock. Each has a watchdog for SIGALRM that never fires, and gets a SIGCHLD whose handler has SA_RESTART.
control: no handler for SIGALRM.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, Plain, broken, build, held

MODEL = r"""
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>
static void reap(int signal) { while (waitpid(-1, 0, WNOHANG) > 0); }
int main(int argc, char **argv) {
    int rank, count = 0;
    MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc == 1) sigaction(SIGALRM, &(struct sigaction){.sa_handler = _exit}, 0);
    signal(SIGCHLD, reap);
    int fd = open("counter", O_RDWR | O_CREAT, 0600);
    if (rank == 0) flock(fd, LOCK_EX);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int it = 1; it <= 12 * rank; it++)
        if (!fork()) usleep(50000 * it), _exit(0);
    int result = flock(fd, LOCK_EX);
    pread(fd, &count, sizeof count, 0), count++;
    sleep(rank == 0);
    pwrite(fd, &count, sizeof count, 0), flock(fd, LOCK_UN);
    MPI_Barrier(MPI_COMM_WORLD);
    pread(fd, &count, sizeof count, 0);
    if (rank == 1) printf("flock %d, count %d", result, count);
    MPI_Finalize();
}
"""
command = f"-n 2 {build(MODEL, flags='-w')} {'control' * ('control' in sys.argv)}"
plain, job = Plain(command).stdout.decode(), Job("--interval off", command)
code, printed = job.wait(), job.out.read_text().strip()
(held if (code, printed) == (0, plain) else broken)(f"exit {code} with {printed!r}, where mpirun gives {plain!r}")
