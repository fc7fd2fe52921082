#!/usr/bin/env python3
"""An ailing node stands still for some seconds while `cutline drain` waits for its snapshot. The command returns 0 and says
that the node is drained, but it is an ordinary spare, and gets ranks at the next loss. With `control` it does not stand still.
"""
import json
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import *

MODEL = build("""
#include <mpi.h>
#include <unistd.h>
int main() { for (MPI_Init(0, 0);; usleep(50000)) MPI_Barrier(MPI_COMM_WORLD); }
""")
job = Job("--local-nodes 3 --spares 1 --interval 5s", f"-n 3 {MODEL}")
job.nth("snapshot_committed")
ailing = next(node for node in (job.rank(2)["node"], job.rank(1)["node"]) if node != job.coordinator())
"control" in sys.argv or job.signal(ailing, signal.SIGSTOP)
drain = subprocess.Popen([CUTLINE, "drain", ailing, "--dir", job.dir], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
job.nth("restore_started"), job.signal(ailing, signal.SIGCONT)
said = drain.communicate(timeout=90)[0].strip().splitlines()[-1]
drain.returncode and held(f"drain has failed: {said}")
nodes = json.loads(job.ask("status", "--json").stdout)["nodes"]
print(said, [node for node in nodes if node["node"] == ailing])
job.signal(next(n["node"] for n in nodes if n["ranks"] and n["node"] != job.coordinator()), signal.SIGKILL)
job.until(lambda: job.events("restore_finished")[1:] or job.events("restore_refused"), 30)
print("after the next loss, ranks on it:", [rank for rank in range(3) if job.rank(rank)["node"] == ailing])
is_drained = all(node["drained"] for node in nodes if node["node"] == ailing)
(held if is_drained else broken)(f"`drain` said \"{said}\", and `status` says drained: {is_drained}")
