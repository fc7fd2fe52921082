#!/usr/bin/env python3
"""A signal waits for its note in an archive that is full. The job ends 40 s later with 0, and no rank has had it. `control`: there is room. Needs root."""
import ctypes
import os

ctypes.CDLL(None).unshare(0x20000) == 0 == os.system("mount --make-rprivate /") or os._exit(3)
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import *

CONTROL, flags = "control" in sys.argv, fresh()
MODEL = build(r"""
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static volatile int asked;
static void ask(int number) { asked++; }
int main(int argc, char **argv) {
    int rank;
    FILE *input = fopen("input", "r");
    if (input) fgetc(input), fclose(input);
    signal(SIGUSR2, ask), MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int done = 0; !done; usleep(50000))
        done = !rank && !access(argv[1], F_OK), MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD);
    if (!rank) printf("steered %d\n", asked);
    MPI_Finalize();
}
""")
shared = fresh()
subprocess.run(f"mkfs.ext4 -q -m0 {shared}.img 600M && mount -o loop {shared}.img {shared}", shell=True, check=True, capture_output=True)
atexit.register(subprocess.run, ["umount", "-l", shared])
job = Job(f"--interval 5s --archive {shared}/archive --exclude {flags}", f"-n 2 {MODEL} {flags}/end")
job.nth("snapshot_archived")
CONTROL or subprocess.run("for n in 16384 256 1; do while fallocate -o $(stat -c%s filler || echo 0) -l $((n * 4096)) filler; do :; done; done", shell=True, cwd=shared, capture_output=True, check=False)
job.process.send_signal(signal.SIGUSR2), job.wait(40), (flags / "end").touch()
code, said = job.wait(), job.out.read_text().strip()
print(job.said(), len(job.events("snapshot_committed")), "commits")
(held if code == 65 or (code, said) == (0, "steered 1") else broken if code == 0 else void)(f"exit code {code}, {said}")
