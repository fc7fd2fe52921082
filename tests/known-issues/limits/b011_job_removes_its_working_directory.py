#!/usr/bin/env python3
"""P11: an unmodified program runs.

The model leaves its working directory, which looks empty to it, and removes it. The journal is in there.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CUES = fresh()
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    char here[999];
    if (!getcwd(here, sizeof here) || chdir("..")) return 1;
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    printf("rmdir returned %d\n", rmdir(here));
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
(CUES / "go").touch()
cwd = fresh() / "run"
cwd.mkdir()
job = Job(f"--local-nodes 1 --spares 1 --interval off --archive {fresh()}/archive --exclude {CUES}", f"-n 1 {program}", cwd=cwd)
code, said = job.wait(60), job.out.read_text()
"returned" in said or void(f"exit {code}: {job.said()[-300:]}")
held("it is gone") if "returned 0" in said else broken(f"exit {code}; the directory could not be removed")
