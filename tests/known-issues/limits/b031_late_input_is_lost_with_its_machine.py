#!/usr/bin/env python3
"""B31; P13, P19: rank 0 reads the input that it was given, wherever it runs.

The working machines are given `60` only after the last snapshot, and the spare is given `30`. The machine of rank 0 is lost. On the spare
the rank reads that. The job ends with 0.

`control`: they are given it before the snapshot.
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


program = "-n 3 " + str(build(FRAME + r"""
static void model(void) {
    int dt = 1;
    stage(1);
    scanf("%d", &dt);
    append("result", dt);
}""", flags="-w"))
cwd, pipes = fresh(), [os.pipe() for _ in range(3)]
options = f"--nodes 3 --spares 1 --shared {cwd}"


def give():
    for _, writer in pipes:
        os.write(writer, b"60\n")
        os.close(writer)


CONTROL and give()
for number, (reader, _) in enumerate(pipes, 1):
    job = machine(number, options, cwd, stdin=reader)
reach(1)
spare = machine(4, options, cwd, stdin=subprocess.PIPE)
spare.process.stdin.write(b"30\n")
spare.process.stdin.close()
spare.until(lambda: any(it["node"] == spare.name for it in events("node_up"))) or void("the spare has not joined")
await_ledger()
snapshot()
CONTROL or give()
host().stop()
job = spare
job.until(lambda: host() is spare or "standard input" in job.said())
stopped(finish(), "standard input")

found = (cwd / "result").read_text().strip()
held("the result is right") if found == "60" else broken(f"exit 0; the result is {found} instead of 60")
