#!/usr/bin/env python3
"""P20: a restored rank writes only to its own files.

The model has a log open for appending, and has not written to it by the snapshot. A colleague gives another of the user's files
that name. In a plain run the model would go on in the file that it had opened.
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
    int log = open("log", O_WRONLY | O_APPEND);
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    if (write(log, "line\n", 5) != 5) return 1;
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
cwd = fresh()
(cwd / "log").write_text("")
(cwd / "thesis").write_text("precious\n")
job = Job(f"--local-nodes 1 --spares 1 --interval off --exclude {CUES}", f"-n 1 {program}", cwd=cwd)
job.until(job.out.read_text) and job.ask("snapshot").returncode == 0 or void(f"no snapshot: {job.said()[-300:]}")
(cwd / "thesis").rename(cwd / "log")
job.destroy(job.rank(0)["node"])
job.nth("restore_started")
(CUES / "go").touch()
code, texts = job.wait(60), [it.read_text() for it in cwd.glob("log*")]
broken(f"exit {code}; the other file has the job's line") if "precious\nline\n" in texts else held(f"exit {code}: {texts}")
