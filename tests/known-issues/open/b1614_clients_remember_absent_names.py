#!/usr/bin/env python3
"""B1614: a job without a fault ends rightly on a file server whose clients remember absent names, or is refused at the start.

Two machines each have a FUSE mount of one directory. Needs root. `control`: they remember nothing.
"""

import atexit
import ctypes
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import own_mounts, shell
from stages import CONTROL, broken, events, fresh, held, machine

NEW_MOUNTS, served, common, model = 0x20000, fresh(), fresh(), fresh() / "model.py"
model.write_text("""
import time
from mpi4py import MPI
for step in range(400):
    MPI.COMM_WORLD.Barrier()
    with open(f"hist.{MPI.COMM_WORLD.rank}.{step // 10}", "a") as file: print(step, file=file)
    time.sleep(0.01)
""")
own_mounts()


def start(number):
    client = fresh()
    shell(f"bindfs -o attr_timeout=0,entry_timeout=0,negative_timeout={0 if CONTROL else 60} {served} {client}")
    atexit.register(subprocess.call, ["umount", "-l", client])

    def mount():
        ctypes.CDLL(None).unshare(NEW_MOUNTS) == 0 or os._exit(1)
        shell(f"mount --bind {client} {common}")
        os.chdir(common)

    return machine(number, f"--nodes 2 --shared {common}", f"-n 2 /usr/bin/python3 -B {model}", client, preexec_fn=mount)


machines = [start(1), start(2)]
machines[0].until(lambda: events(machines, "rank_started"), 30)
with suppress(subprocess.TimeoutExpired):
    machines[0].until(lambda: events(machines, "restore_started") or not machines[0].ask("snapshot", timeout=15), 30)
codes = {it.wait(3) for it in machines}
is_right = codes == {0} and sum(len(it.read_text().split()) for it in served.glob("hist.*")) == 800
verdict = held if codes == {2} or (is_right and not events(machines, "restore_started")) else broken
verdict(f"exit codes {codes}: {machines[0].said()[-200:]!r}")
