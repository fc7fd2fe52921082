#!/usr/bin/env python3
"""B1614: a job without a fault ends rightly on a file server whose clients remember absent names, or is refused at the start.

Two machines are each a client of MooseFS, in a network of the script's own. Needs root. `control`: they remember nothing.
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
from stages import CONTROL, broken, events, fresh, held, machine, void

NEW_MOUNTS, NEW_NETWORK, SERVER = 0x20000, 0x40000000, "10.0.0.2"
served, common, model = fresh(), fresh(), fresh() / "model.py"
model.write_text("""
import time
from mpi4py import MPI
for step in range(400):
    MPI.COMM_WORLD.Barrier()
    with open(f"hist.{MPI.COMM_WORLD.rank}.{step // 10}", "a") as file: print(step, file=file)
    time.sleep(0.01)
""")
own_mounts()
ctypes.CDLL(None).unshare(NEW_NETWORK) == 0 or void("this needs a network namespace")


def daemon(line):
    words = ["setpriv", "--pdeathsig", "KILL", *line.split()]
    atexit.register(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).kill)


def await_line(line):
    shell(f"timeout 30 bash -c 'until {line}; do sleep 0.1; done' 2>/dev/null")


settings = f"WORKING_USER=root\nWORKING_GROUP=root\nMASTER_HOST={SERVER}\nDATA_PATH={served}\n"
(served / "settings").write_text(f"{settings}EXPORTS_FILENAME={served}/exports\nHDD_CONF_FILENAME={served}/disks\n")
shell(f"ip link set lo up; ip address add {SERVER}/24 dev lo")
shell("printf 'MFSM NEW' >metadata.mfs; echo '* / rw,maproot=0:0' >exports; mkdir c; echo $PWD/c >disks", served)
daemon(f"mfsmaster -f -c {served}/settings")
await_line(f"true </dev/tcp/{SERVER}/9421")
daemon(f"mfschunkserver -f -c {served}/settings")


def start(number):
    client = fresh()
    daemon(f"mfsmount -f -H {SERVER} -o mfsnice=0,mfsnegentrycacheto={0 if CONTROL else 1} {client}")
    atexit.register(subprocess.call, ["umount", "-l", client])
    await_line(f"[ -e {client}/.masterinfo ] && echo 1 >{client}/ready && sync {client}/ready")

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
is_right = codes == {0} and sum(len(it.read_text().split()) for it in machines[0].cwd.glob("hist.*")) == 800
verdict = held if codes == {2} or (is_right and not events(machines, "restore_started")) else broken
verdict(f"exit codes {codes}: {machines[0].said()[-200:]!r}")
