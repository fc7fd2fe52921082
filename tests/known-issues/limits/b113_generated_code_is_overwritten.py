#!/usr/bin/env python3
"""B113; P12: on a kernel without Syscall User Dispatch, the job's files end as in a plain run, or the job is refused.

The model generates a function that makes a system call, and appends a line a step with it. It wipes the function after each use, so no search finds it.
A node is lost one step after a snapshot. The line stays, is written again, and the job ends with 0.

`control`: the kernel has Syscall User Dispatch.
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


if not CONTROL:
    os.environ["CUTLINE_NO_SYSCALL_DISPATCH"] = "1"
program = build(FRAME + r"""
#include <sys/mman.h>
#include <sys/syscall.h>
static void model(void) {
    /* mov rax, rcx; syscall; ret */
    static volatile unsigned char code[] = {0x48, 0x89, 0xc8, 0x0f, 0x05, 0xc3};
    unsigned char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    long (*call)(long, long, long, long) = (void *)page;
    for (int n = 1; n <= 3; n++) {
        for (int at = 0; at < sizeof code; at++) page[at] = code[at];
        char line[] = {'0' + n, '\n'};
        long fd = call((long)"out.txt", O_WRONLY | O_CREAT | O_APPEND, 0644, SYS_open);
        call(fd, (long)line, 2, SYS_write);
        call(fd, 0, 0, SYS_close);
        memset(page, 0, sizeof code);
        stage(n);
    }
}""", flags="-w")
job = start()
reach(1)
snapshot()
go(1)
reach(2)
lose()
stopped(finish(), "system call")

found = (job.cwd / "out.txt").read_text().split()
held("the output is right") if found == ["1", "2", "3"] else broken(f"exit 0; the output is {found} instead of 1, 2, 3")
