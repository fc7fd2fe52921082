#!/usr/bin/env python3
"""B26; P19: exit code 0 means that this command's program ran to its end.

Two members of an ensemble run the same command in two directories, on machines with their own disks, with the user's one key. The first job
loses its spare. That machine is given to the second job, with an empty --dir, and is started before the others. The first job still calls
its address, and recruits it. The command of member 2 then returns the 0 of member 1, although nothing of member 2 has run.

`control`: the second job has a key of its own.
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


def reach(n):
    (CUES / f"at{n}").unlink(missing_ok=True)
    job.until((CUES / f"at{n}").exists) or void(f"stage {n} was not reached: {job.said()[-300:]}")


def go(*stages):
    for n in stages:
        (CUES / f"go{n}").touch()


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


def new_key():
    key = fresh() / "key"
    subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
    return key


KEY, MACHINES = new_key(), []
NET, PORT = f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}", 17000 + os.getpid() % 2000


def machine(number, options, cwd, home=None, seeds=(1, 2), key=KEY, **popen):
    """One machine of a cluster, on a loopback address of its own."""
    join, name = ",".join(f"{NET}.{it}:{PORT}" for it in seeds), f"{NET}.{number}:{PORT}"
    line = f"--join {join} --listen {name} --key {key} --interval off --exclude {CUES} {options}"
    MACHINES.append(Job(line, program, cwd, home, **popen))
    MACHINES[-1].name = name
    return MACHINES[-1]


def events(*kinds):
    return sorted((event for it in MACHINES for event in it.events(*kinds)), key=lambda event: event["time"])


def await_ledger():
    """Waits until three members of the cluster's etcd vote, so that it survives the loss of one."""
    names = {"--advertise-client-urls": "--endpoints", "--trusted-ca-file": "--cacert", "--cert-file": "--cert", "--key-file": "--key"}

    def voters():
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if (process / "comm").read_text() == "etcd\n" and f"{SCRATCH}/" in (line := (process / "cmdline").read_text()):
                    words = line.replace("=", "\0").split("\0")
                    flags = [f"{names[flag]}={value}" for flag, value in zip(words, words[1:]) if flag in names]
                    yield subprocess.run(["etcdctl", *flags, "member", "list"], capture_output=True, text=True).stdout.count("false\n")

    job.until(lambda: list(voters()) == [3, 3, 3]) or void("the ledger has too few members")


program = "-n 3 " + str(build(FRAME + r"""
static void model(void) {
    stage(1);
    append("result", 1);
}""", flags="-w"))
options = "--nodes 3 --spares 1"


def directory(member):
    (cwd := fresh() / member).mkdir()
    return cwd


def joins():
    return [it for it in events("node_up") if it["node"] == spare.name]


for number in 1, 2, 3:
    job = machine(number, options, directory("member1"))
reach(1)
spare = machine(4, options, directory("member1"))
job.until(joins) or void("the spare has not joined")
await_ledger()
spare.stop()
job.until(lambda: events("node_lost")) or void("the spare was not given up")

before = len(joins())
second = machine(4, options, directory("member2"), seeds=(5, 6), key=new_key() if CONTROL else KEY)
# No event says that a call was turned down. The first job calls about twice a second.
is_recruited = second.until(lambda: joins()[before:], 15)
finish() == 0 or void(job.said()[-300:])
code = second.wait(30) if is_recruited else second.process.poll()
if code == 0:
    broken("the command of member 2 has returned 0, and nothing of member 2 has run")
held("the machine waits for its own job" if code is None else f"its command has stopped with {code}")
