"""A model that waits at numbered stages until it is told to go on, and the machines of a cluster to run it on."""
from rig import *

# `control` leaves out the trigger, to show that the scenario holds without it; there is no gain to measure.
# Off because a case is to show its bug. Give it when you write or doubt a case. No journal entry.
CONTROL = "control" in sys.argv[1:]
CUES = fresh()
os.environ["HOME"] = str(fresh())
NET, PORT = f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}", 17000 + os.getpid() % 2000
FRAME = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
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


def model(body):
    """The command for two ranks. Rank 0 runs this C code, and the other waits at stage 9."""
    return "-n 2 " + str(build(f"{FRAME}static void model(void) {{{body}}}", flags="-w"))


def reach(job, n):
    (CUES / f"at{n}").unlink(missing_ok=True)
    job.until((CUES / f"at{n}").exists) or void(f"stage {n} was not reached: {job.said()[-300:]}")


def go(*stages):
    for n in stages:
        (CUES / f"go{n}").touch()


def hold(*stages):
    for n in stages:
        (CUES / f"go{n}").unlink()


def snapshot(job):
    answer = job.ask("snapshot")
    answer.returncode == 0 or void(f"no snapshot: {answer.stderr}")


def finish(*jobs):
    """Lets the model run to its end, and returns the exit codes."""
    go(*range(10))
    codes = [it.wait(60) for it in jobs]
    return void(f"the job does not end: {jobs[0].said()[-300:]}") if None in codes else codes


def new_key():
    key = fresh() / "key"
    subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
    return key


KEY = new_key()


def machine(number, options, command, cwd, home=None, seeds=(1, 2), key=KEY, **popen):
    """One machine of a cluster, on a loopback address of its own."""
    join, name = ",".join(f"{NET}.{it}:{PORT}" for it in seeds), f"{NET}.{number}:{PORT}"
    job = Job(f"--join {join} --listen {name} --key {key} --interval off --exclude {CUES} {options}", command, cwd, home, **popen)
    job.name = name
    return job


def events(jobs, *kinds):
    return sorted((event for job in jobs for event in job.events(*kinds)), key=lambda event: event["time"])
