#!/usr/bin/env python3
"""B40; P10, P12, P16: a disk that comes back old is survived, or the run stops loudly.

On one machine, --dir is backed up just after a commit, while the job runs. The job writes two more lines and is killed a moment later.
Then the files of --dir that differ are put back in place, as by `rsync --delete` or the rollback of a file system. The marks in the working
directory do not object, but the backup lacks the undo records of those lines. The job resumes, writes them again, and ends with 0.
The mark's extended attribute is taken off, as on a file system that has none.

`control`: --dir is left alone.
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
static void append(const char *name, int n) {
    FILE *file = fopen(name, "a");
    fprintf(file, "%d\n", n);
    fclose(file);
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


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


program = build(FRAME + r"""
static void model(void) {
    for (int n = 1; n <= 4; n++) { append("out.txt", n); stage(n); }
}""", flags="-w")
options, backup = "", fresh() / "job"

job = start(options)
reach(1)
snapshot()
# A file may vanish under a backup of a running job, so one that has met an error is made again.
for attempt in range(10):
    if subprocess.call(["cp", "-a", job.dir, backup], stderr=subprocess.DEVNULL) == 0:
        break
    shutil.rmtree(backup)
else:
    void("no backup")
go(1, 2)
reach(3)
job.stop()
for mark in job.cwd.glob(".cutline-????????????????.mark"):
    for name in os.listxattr(mark):
        os.removexattr(mark, name)
if not CONTROL:
    for name in "journal", "ledger", "nodes", "raises":
        (job.dir / name).rename(fresh() / name)
        (backup / name).rename(job.dir / name)
job = start(options, job.cwd, job.home)
code, found = finish(), (job.cwd / "out.txt").read_text().split()

if code == 0 and found != ["1", "2", "3", "4"]:
    broken(f"exit 0; the output is {found} instead of 1, 2, 3, 4")
held(f"exit {code}; the output is {found}") if code in (0, 2, 65) else void(f"exit {code}: {job.said()[-300:]}")
