#!/usr/bin/env python3
"""B3140; Q110: a child that cannot be saved only delays the snapshot.

A monitor beside the model keeps /proc/net/dev open for its first eight seconds. Nothing fails.

`control`: it keeps /proc/meminfo open.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import Job, Plain, broken, build, held
from wrappers import script

monitor = build(r"""
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    FILE *counters = fopen(argv[1], "r");
    for (int i = 0; i < 8; i++) rewind(counters), fgetc(counters), sleep(1);
}""")
wrapper = script(f"{monitor} /proc/{'meminfo' if 'control' in sys.argv else 'net/dev'} &\n$MODEL 600 >out; wait")
job = Job("--interval 2s", f"-n 1 {wrapper}")
plain, code = Plain(f"-n 1 {wrapper}"), job.wait(120)
if code == 0 and (job.cwd / "out").read_bytes() == (plain.cwd / "out").read_bytes():
    held(f"exit 0, with the output of mpirun and {len(job.events('snapshot_committed'))} commits")
broken(f"exit {code}: {job.said().splitlines()[-1:]}")
