#!/usr/bin/env python3
"""P20: no other user can supply what the job reads.

The model remembers the resolved path of a temporary file, and later gives it to a static program that is excluded. While the job is suspended, another user makes that path.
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
    if (system("echo ours >$TMPDIR/data && realpath $TMPDIR/data >path")) return 1;
    puts("ready"), fflush(stdout);
    while (access(CUES "/go", F_OK)) usleep(10000);
    if (system(CUES "/show $(cat path) >result")) return 1;
    return MPI_Finalize();
}""".replace("CUES", f'"{CUES}"'))
show = "#include <stdio.h>\nint main(int n, char **v) { FILE *f = fopen(v[1], \"r\"); for (int c; (c = getc(f)) >= 0;) putchar(c); }"
subprocess.run(["cc", "-static", "-xc", "-", "-o", CUES / "show"], input=show, text=True, check=True)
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
theirs = Path((work / "path").read_text().strip())
temporary.resolve() in theirs.parents[1].parents or void(f"{theirs} is not in the scratch directory")
theirs.parent.mkdir(parents=True)
theirs.write_text("planted\n")
for path in [theirs, theirs.parent, theirs.parent.parent]:
    os.chown(path, 61002, 61002)
(CUES / "go").touch()
job, other = start()
code = job.wait(60)
is_planted = code == 0 and (work / "result").read_text() == "planted\n"
broken("exit 0, with the other user's data") if is_planted else held(f"exit {code}: {job.said()[-200:]}")
