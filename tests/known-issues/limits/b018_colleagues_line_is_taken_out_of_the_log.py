#!/usr/bin/env python3
"""B18; P20: a rollback takes only the job's own lines out of a shared log.

On a network file system the model holds a log open with O_APPEND. A colleague appends a line after the model's last one, and a node is
lost. The job ends with 0, and the log lacks that line. There is a warning, and a copy in --dir, which goes with that node.
bindfs stands in for the file server, since cutline treats FUSE as it treats NFS.

`control`: the same on a local disk.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CONTROL = "control" in sys.argv[1:]
CUES = fresh()
os.environ["HOME"] = str(fresh())
# Rank 0 runs model(). At stage(N) it waits until it is told to go on.
FRAME = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static void stage(int n) {
    char at[300], go[300];
    sprintf(at, CUES "/at%d", n);
    sprintf(go, CUES "/go%d", n);
    while (access(go, F_OK)) { close(open(at, O_CREAT | O_WRONLY, 0644)); usleep(20000); }
}
static void model(void);
int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) model(); else stage(9);
    MPI_Finalize();
}
""".replace("CUES", f'"{CUES}"')


def start(options="", cwd=None, home=None, **popen):
    return Job(f"--local-nodes 2 --spares 1 --interval off --exclude {CUES} {options}", f"-n 1 {program}", cwd, home, **popen)


def reach(n):
    (CUES / f"at{n}").unlink(missing_ok=True)
    job.until((CUES / f"at{n}").exists) or void(f"stage {n} was not reached: {job.said()[-300:]}")


def go(*stages):
    for n in stages:
        (CUES / f"go{n}").touch()


def snapshot():
    answer = job.ask("snapshot", "--json")
    return json.loads(answer.stdout)["snapshot"] if answer.returncode == 0 else void(f"no snapshot: {answer.stderr}")


def lose():
    """Destroys the node of rank 0, and waits until the job has been restored or has stopped."""
    job.destroy(job.rank(0)["node"])
    job.until(lambda: job.events("restore_finished"))


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


def stopped(code, name):
    """A stop that names the file keeps the promise."""
    if code != 0:
        held(f"the job has stopped with {code}, and named {name}") if name in job.said() else void(f"exit {code}: {job.said()[-300:]}")


def shell(script):
    subprocess.run(["bash", "-ec", script], cwd=job.cwd).returncode == 0 or void(f"failed: {script}")


program = build(FRAME + r"""
static void model(void) {
    int log = open("shared.log", O_CREAT | O_WRONLY | O_APPEND, 0644);
    for (int n = 1; n <= 2; n++) { dprintf(log, "model %d\n", n); stage(n); }
}""", flags="-w")
cwd = fresh()
if not CONTROL:
    shutil.which("bindfs") and subprocess.call(["bindfs", fresh(), cwd]) == 0 or void("this needs bindfs")
    atexit.register(subprocess.call, ["umount", "-l", cwd])

job = start(f"--archive {fresh()} --shared {cwd}", cwd)
reach(1)
snapshot()
go(1)
reach(2)
shell("echo colleague >> shared.log")
lose()
stopped(finish(), "shared.log")

found = (cwd / "shared.log").read_text().splitlines()
if sorted(found) == ["colleague", "model 1", "model 2"]:
    held(f"the log has {found}")
broken(f"exit 0; the log has {found}, without the colleague's line")
