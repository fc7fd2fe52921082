#!/usr/bin/env python3
"""apart.py CUTLINE NODES

Runs crowd.c on a cluster of NODES agents, each with its own loopback address and folder, and the group's own etcd. They
start at once, are all killed and started again, and lose a host and the coordinator in silence. Prints how long each of
those took. Folders go to /dev/shm; KEEP=1 leaves them there.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PATIENCE_S = int(os.environ.get("PATIENCE_S", 90))
SPARES = 4


class Cluster:
    def __init__(self, cutline, folder, nodes):
        self.cutline, self.folder, self.agents = cutline, folder, {}
        network = random.randrange(1, 255)
        self.addresses = [f"127.{network}.{node // 250}.{node % 250 + 1}:7000" for node in range(nodes)]
        subprocess.run(["mpicc", "-O2", "-o", folder / "crowd", Path(__file__).with_name("crowd.c")], check=True)
        subprocess.run([cutline, "key", folder / "key"], check=True, capture_output=True)

    def start(self, addresses):
        working, seeds = len(self.addresses) - SPARES, ",".join(self.addresses[:3])
        for address in addresses:
            options = f"--nodes {working} --spares {SPARES} -n {working} --join {seeds} --listen {address} --key key"
            options += f" --dir {address}.d --events events --interval 10s ./crowd ring 64 stop"
            with open(self.folder / f"{address}.log", "a") as log:
                streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
                command = [self.cutline, "run", "--allow-memory-store", *options.split()]
                self.agents[address] = subprocess.Popen(command, cwd=self.folder, process_group=0, **streams)

    def signal(self, agents, number):
        for agent in agents:
            if agent.poll() is None:
                os.killpg(agent.pid, number)

    def kill_all(self):
        self.signal(self.agents.values(), signal.SIGKILL)
        for agent in self.agents.values():
            agent.wait()

    def events(self, kind):
        path = self.folder / "events"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines if f'"{kind}"' in line]

    def agent(self, node):
        pid = [up["pid"] for up in self.events("node_up") if up["node"] == node][-1]
        return next(agent for agent in self.agents.values() if agent.pid == pid)

    def coordinator(self):
        return self.events("coordinator_elected")[-1]["node"]

    def report(self, what, kind, action=lambda: None):
        """Counted from the end of `action` until the next event of this kind."""
        before = len(self.events(kind))
        action()
        since = time.time()
        while len(self.events(kind)) == before:
            if time.time() - since > PATIENCE_S:
                raise RuntimeError(f"no {kind} after {what}")
            time.sleep(0.2)
        lost, elected = len(self.events("node_lost")), self.events("coordinator_elected")
        seconds, election = self.events(kind)[before]["time"] - since, elected[-1]["time"] - since
        print(f"{what},{seconds:.1f},{f'{election:.1f}' if election > -5 else ''},{lost},{len(elected)}", flush=True)


def carry(cluster):
    print("what,seconds,election_s,lost_so_far,elections_so_far")
    cluster.report("start", "rank_started", lambda: cluster.start(cluster.addresses))
    cluster.report("commit", "snapshot_committed")
    cluster.kill_all()
    time.sleep(2)
    cluster.report("power cut", "restore_finished", lambda: cluster.start(cluster.addresses))
    cluster.report("commit", "snapshot_committed")
    host = next(it["node"] for it in reversed(cluster.events("rank_started")) if it["node"] != cluster.coordinator())
    frozen = [cluster.agent(host), cluster.agent(cluster.coordinator())]
    for what, agent in zip(["host", "coordinator"], frozen):
        # A spare that coordinates has no ranks, so its loss costs only an election.
        has_ranks = any(cluster.agent(it["node"]) is agent for it in cluster.events("rank_started"))
        cluster.report(what, "restore_finished" if has_ranks else "coordinator_elected", lambda: cluster.signal([agent], signal.SIGSTOP))
        cluster.report("commit", "snapshot_committed")
    cluster.signal(frozen, signal.SIGCONT)
    cluster.report("end", "job_finished", (cluster.folder / "stop").touch)
    codes = {agent.wait(PATIENCE_S) for agent in cluster.agents.values()}
    is_right = codes == {0} and any("right after" in log.read_text() for log in cluster.folder.glob("*.log"))
    print("right" if is_right else f"exit {codes}")


if __name__ == "__main__":
    folder = Path(tempfile.mkdtemp(prefix="cutline-apart-", dir="/dev/shm"))
    cluster = Cluster(os.path.abspath(sys.argv[1]), folder, int(sys.argv[2]))
    try:
        carry(cluster)
    finally:
        cluster.kill_all()
        # `KEEP` leaves the folder to be looked at; there is no gain to measure. Off because it takes up room.
        # Set it to trace a failure. No journal entry.
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder)
