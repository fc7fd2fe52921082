#!/usr/bin/env python3
"""B102; P12, P16: a machine that comes back with some of the job's files, but without their journal, is left out.

Three machines have their own disks, without extended attributes (ramfs, here). The model appends a line a step to out.txt. Before the first
commit its machine fails, and comes back with out.txt, but without its journal and its --dir. The directory looks new, so the job begins again
there and appends to the old file. It ends with 0.

`control`: the disks have extended attributes, and the machine is left out.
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


def stopped(code, name):
    """A stop that names the file keeps the promise."""
    if code != 0:
        held(f"the job has stopped with {code}, and named {name}") if name in job.said() else void(f"exit {code}: {job.said()[-300:]}")


def own_mounts():
    """Gives this process and its children a mount namespace of their own."""
    import ctypes
    CLONE_NEWNS = 0x20000
    ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0 or void("this needs root, for a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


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
    for (int n = 1; n <= 3; n++) { append("out.txt", n); stage(n); }
}""", flags="-w"))
disks = fresh()
if not CONTROL:
    own_mounts()
    subprocess.run(["mount", "-t", "ramfs", "none", disks], check=True)
    atexit.register(subprocess.call, ["umount", "-l", disks])
for number in 1, 2, 3:
    (disks / str(number)).mkdir()
    job = machine(number, "--nodes 3", disks / str(number), seeds=(1, 2, 3))
go(1)
reach(2)
await_ledger()

failed = host()
failed.stop()
job = next(it for it in MACHINES if it is not failed)
job.until(lambda: events("node_lost")) or void("the machine was not given up")
for journal in failed.cwd.glob(".cutline-*"):
    shutil.rmtree(journal) if journal.is_dir() else journal.unlink()
back = machine(int(failed.cwd.name), "--nodes 3", failed.cwd, seeds=(1, 2, 3))
go(*range(10))
warnings = lambda: [it["message"] for it in events("warning") if str(failed.cwd) in it["message"] and "journal" in it["message"]]
if job.until(warnings):
    held(f"the machine is left out: {warnings()[0][:200]}")
stopped(finish(), "journal")

found = (host().cwd / "out.txt").read_text().split()
held("the output is right") if found == ["1", "2", "3"] else broken(f"exit 0; the output is {found} instead of 1, 2, 3")
