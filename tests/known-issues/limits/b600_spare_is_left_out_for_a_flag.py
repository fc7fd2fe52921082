#!/usr/bin/env python3
"""B600: a spare with the same files as the other machines is used.

Four machines have their own disks, each with an empty ../flags. That of rank 0 is lost after a commit. On the spare the rank looks for
../flags/stop for the first time, and the spare is left out at the next snapshot. There is no other, so the run stops with 65. Needs root, for mount namespaces.

`control`: the rank has looked for another flag there before the commit. `paths`: so it has, but the directories have another path on each machine.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

NEW_MOUNTS, HAS_OWN_PATHS, common = 0x20000, "paths" in sys.argv[1:], fresh()
looks = 'access("../flags/go", F_OK);' if CONTROL or HAS_OWN_PATHS else ""
command = model(f'{looks} stage(1); access("../flags/stop", F_OK); stage(2);').replace("-n 2", "-n 3")


def start(number):
    top = fresh()
    (top / "run").mkdir(), (top / "flags").mkdir()

    def mount_own_disk():
        ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0 or os._exit(1)
        subprocess.run(f"mount --make-rprivate / && mount --bind {top} {common}", shell=True, check=True)
        os.chdir(common / "run")

    return machine(number, "--nodes 3 --spares 1", command, top / "run", preexec_fn=None if HAS_OWN_PATHS else mount_own_disk)


machines = [start(number) for number in (1, 2, 3)]
reach(machines[0], 1)
machines.append(job := start(4))
job.until(lambda: any(it["node"] == job.name for it in events(machines, "node_up"))) or void("the spare has not joined")
await_ledger(job)
snapshot(job)
host = [it["node"] for it in events(machines, "rank_started") if it["rank"] == 0][-1]
next(it for it in machines if it.name == host).stop()
job.until(lambda: events(machines, "restore_finished")) or void("no restore")
go(1)
reach(job, 2)
job.ask("snapshot")
[code] = finish(job)

if code == 65 and "flags/stop" in job.said():
    broken("the run has stopped for a flag that no machine has")
held("the run has ended") if code == 0 else void(f"exit {code}: {job.said()[-300:]}")
