#!/usr/bin/env python3
"""B3142; P8, Q105, Q110: a wrapper that holds nothing unusual can be saved, however long it has run.

Beside the model a driver makes 20,000 socket pairs, and closes each at once. ksh93 makes one for each pipeline, and Node.js
up to three for each child. Then a snapshot is asked for. Nothing fails.

`control`: it makes 2,000.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import Job, broken, build, held, subprocess, suppress, void
from wrappers import MODEL

driver = build(r"""
#include <stdio.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int argc, char **argv) {
    if (!fork()) execv(argv[1], argv + 1);
    for (int i = 0, pair[2]; i < PAIRS; i++) socketpair(AF_UNIX, SOCK_STREAM, 0, pair), close(pair[0]), close(pair[1]);
    puts("made"), fflush(stdout), wait(0);
}""", flags=f"-DPAIRS={2000 if 'control' in sys.argv else 20000}")
job = Job("--interval off --rank-timeout 5s", f"-n 1 {driver} {MODEL} 7000")
job.until(lambda: "made" in job.out.read_text() and "step 5" in job.out.read_text()) or void(f"no start: {job.said()[-300:]}")
with suppress(subprocess.TimeoutExpired):
    job.ask("snapshot", timeout=90)
if job.events("snapshot_committed"):
    held("the snapshot has committed")
broken(f"no commit, and exit {job.wait(5)}: {job.said().splitlines()[-1:]}")
