#!/usr/bin/env python3
"""B3426; P14, P19: a new hard link to a library, as conda and uv make for every new environment, is no edit.

The model loads twelve libraries of 12 MB, less than a usual Python stack. It loses a node, is restored, and commits again.
Then somebody clones the environment by hard links. No byte, size, mode or time of modification changes. The job must end with 0.

`control`: the libraries have 1 MB each.
"""
import os
import shutil
import subprocess
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from rig import Job, broken, build, fresh, held, void

os.environ["HOME"], cues, environment = str(fresh()), fresh(), fresh()
library = build(f"const char table[{1 if 'control' in sys.argv else 12} << 20] = {{7}};", flags="-shared -fPIC")
for number in range(12):
    shutil.copy(library, environment / f"lib{number}.so")
program = build(r"""
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int i = 2; i < argc; i++) if (!dlopen(argv[i], RTLD_NOW)) return 3;
    puts("loaded"), fflush(stdout);
    while (access(argv[1], F_OK)) usleep(20000);
    return MPI_Finalize();
}""")
line = f"--local-nodes 2 --spares 1 --interval off --exclude {cues}", f"-n 1 {program} {cues}/go {' '.join(map(str, environment.iterdir()))}"
job = Job(*line)
job.until(lambda: "loaded" in job.out.read_text()) and job.ask("snapshot").returncode == 0 or void(job.said())
job.destroy(job.rank(0)["node"]), job.nth("restore_finished")
job.ask("snapshot").returncode == 0 or void("no second commit")
subprocess.check_call(["cp", "-al", environment, fresh() / "clone"])
job.ask("snapshot"), (cues / "go").touch()
(code := job.wait(60)) == 0 and held("exit 0")
why = next((it for it in job.said().splitlines() if str(environment) in it), "").replace(f"{environment}/", "")[:170]
broken(f"exit {code}, and {Job(*line, job.cwd, job.home).wait(60)} from the same command again: {why}")
