#!/usr/bin/env python3
"""P20: no other user can hold the job up.

While the job is suspended, another user takes the name that its ranks have in `$TMPDIR`, on every machine.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CUES = fresh()
import random

os.geteuid() and void("it needs root, to give files to another user")
program = build(r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    fputs(getenv("TMPDIR"), stdout), putchar(' ');
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
work, temporary, key = fresh(), fresh(), SCRATCH / "job.key"
subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
network = f"127.{random.randint(20, 250)}.{random.randint(1, 250)}"
hosts, homes = [f"{network}.{number}:7000" for number in (1, 2)], [fresh(), fresh()]
options = f"--nodes 1 --spares 1 --join {','.join(hosts)} --key {key} --interval off --shared {work} --exclude {CUES}"


def start():
    env = {**os.environ, "TMPDIR": str(temporary)}
    return [Job(f"{options} --listen {host}", f"-n 1 {program}", cwd=work, home=home, env=env) for host, home in zip(hosts, homes)]


jobs = start()
printed = jobs[0].until(lambda: "".join(it.out.read_text() for it in jobs)) or void(f"no start: {jobs[0].said()[-300:]}")
jobs[0].ask("suspend")
[it.wait(60) for it in jobs] == [75, 75] or void(f"no suspension: {jobs[0].said()[-300:]}")
link = Path(printed.split()[0])
link.mkdir()
atexit.register(link.rmdir)
os.chown(link, 61002, 61002)
(CUES / "go").touch()
job, other = start()
job.until(lambda: "another user has taken the name" in job.said() + other.said())
code = job.wait(2)
held("the job has ended") if code == 0 else broken(f"exit {code}: {job.said()[-200:]}")
