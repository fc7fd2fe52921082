#!/usr/bin/env python3
"""B675: four machines have the same ../data/input on their own disks. That of rank 0 is lost before anything has been read
from there, and the run has to go on.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command = model('stage(1); close(open("../data/input", O_RDONLY));').replace("-n 2", "-n 3")


def start(number):
    top = fresh()
    (top / "run").mkdir(), (top / "data").mkdir(), (top / "data/input").write_text("2")
    return machine(number, "--nodes 3 --spares 1", command, top / "run")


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


machines = [start(number) for number in (1, 2, 3)]
reach(machines[0], 1)
machines.append(job := start(4))
job.until(lambda: any(it["node"] == job.name for it in events(machines, "node_up"))) or void("the spare has not joined")
await_ledger()
host = [it["node"] for it in events(machines, "rank_started") if it["rank"] == 0][-1]
next(it for it in machines if it.name == host).stop()
job.until(lambda: events(machines, "restore_finished")) or void("no restore")
[code] = finish(job)
if code == 65 and "data/input" in job.said():
    broken("the run has stopped at a true copy")
held("the run has ended") if code == 0 else void(f"exit {code}: {job.said()[-300:]}")
