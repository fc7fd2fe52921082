#!/usr/bin/env python3
"""B39; P13, P19: ranks that move to a spare compute from the inputs that they would have had, or the job stops.

Four machines have their own disks. The spare lacks ../options/input, beside the working directory. The machine of rank 0 is lost before the
first commit, and before anything has been read from there. The rank begins again on the spare, does without the file, and the job ends with 0.

`control`: the spare has the same file as the others.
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


def snapshot():
    answer = job.ask("snapshot", "--json")
    return json.loads(answer.stdout)["snapshot"] if answer.returncode == 0 else void(f"no snapshot: {answer.stderr}")


def finish():
    go(*range(10))
    code = job.wait(60)
    return void(f"the job does not end: {job.said()[-300:]}") if code is None else code


def stopped(code, name):
    """A stop that names the file keeps the promise."""
    if code != 0:
        held(f"the job has stopped with {code}, and named {name}") if name in job.said() else void(f"exit {code}: {job.said()[-300:]}")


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


def host():
    """The machine on which rank 0 was last started."""
    name = [it["node"] for it in events("rank_started") if it["rank"] == 0][-1]
    return [it for it in MACHINES if it.name == name][-1]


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


name = "../options/input"
program = "-n 3 " + str(build(FRAME + r"""
static void model(void) {
    char value = '0';
    stage(1);
    read(open("NAME", O_RDONLY), &value, 1);
    append("result", value - '0');
}""".replace("NAME", name), flags="-w"))


def disk(value):
    cwd = fresh() / "run"
    cwd.mkdir()
    (cwd.parent / "options").mkdir()
    value and (cwd / name).write_text(value)
    return cwd


for number in 1, 2, 3:
    job = machine(number, "--nodes 3 --spares 1", disk("2"))
reach(1)
spare = machine(4, "--nodes 3 --spares 1", disk("2" if CONTROL else None))
spare.until(lambda: any(it["node"] == spare.name for it in events("node_up"))) or void("the spare has not joined")
await_ledger()
host().stop()
job = spare
job.until(lambda: host() is spare or "input" in job.said())
stopped(finish(), "input")

found = (spare.cwd / "result").read_text().strip()
held("the result is right") if found == "2" else broken(f"exit 0; the result is {found} instead of 2")
