#!/usr/bin/env python3
"""local.py CUTLINE NODES:RANKS:PATTERN:KIB...

Carries crowd.c, on local nodes, through a start, two snapshots, the loss of a host and of the coordinator, and to its
end. Prints a line of CSV for each size. Stores go to /dev/shm; KEEP=1 leaves them there.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PATIENCE_S = int(os.environ.get("PATIENCE_S", 100))
IDLE_S = 5
COLUMNS = """nodes ranks pattern state_mb start_s snapshot_s pause_ms skew_ms host_loss_s coordinator_loss_s end_s
    coordinator_core_percent leaf_core_percent coordinator_mb leaf_mb descriptors_max threads wrongly_lost outcome""".split()


class Job:
    def __init__(self, cutline, folder, nodes, ranks, words):
        self.cutline, self.folder = cutline, folder
        options = f"run --allow-memory-store --local-nodes {nodes} --spares 2 --interval off --dir state --events events -n {ranks}"
        with open(folder / "stdout", "w") as out, open(folder / "stderr", "w") as err:
            command = [cutline, *options.split(), "./crowd", *words]
            self.process = subprocess.Popen(command, cwd=folder, stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    def events(self, kind):
        path = self.folder / "events"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines if f'"{kind}"' in line]

    def steps(self):
        return (self.folder / "stdout").read_text().count("\n")

    def seconds_until(self, what, holds, since=None):
        since = since or time.time()
        while not holds():
            if self.process.poll() is not None and not holds() or time.time() - since > PATIENCE_S:
                raise RuntimeError(f"no {what}")
            time.sleep(0.1)
        return time.time() - since

    def takes_a_step(self):
        steps = self.steps()
        return self.seconds_until("step", lambda: self.steps() > steps)

    def ask(self, *words):
        command = [self.cutline, *words, "--dir", "state", "--json"]
        answer = subprocess.run(command, cwd=self.folder, capture_output=True, timeout=PATIENCE_S)
        if answer.returncode:
            raise RuntimeError(f"no {words[0]}")
        return json.loads(answer.stdout)

    def agent(self, node):
        return [up["pid"] for up in self.events("node_up") if up["node"] == node][-1]

    def coordinator(self):
        return self.events("coordinator_elected")[-1]["node"]

    def seconds_to_restore_without(self, node, ranks):
        """Counted until the ranks run again. A spare that coordinates has none, so a rank dies with it."""
        restores = len(self.events("restore_finished"))
        hosts = self.events("rank_started")[-ranks:]
        os.killpg(self.agent(node), signal.SIGKILL)
        if all(host["node"] != node for host in hosts):
            os.kill(hosts[0]["pid"], signal.SIGKILL)
        seconds = self.seconds_until("restore", lambda: len(self.events("restore_finished")) > restores)
        self.takes_a_step()
        return seconds


def core_seconds(pid):
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def status(pid, field):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field))


def measure(job, row):
    ranks = row["ranks"]
    row["start_s"] = job.seconds_until("start", lambda: job.steps() > 0)
    for _ in range(2):
        job.ask("snapshot")
    last = job.ask("snapshots")[-1]
    commit, opening = job.events("snapshot_committed")[-1], job.events("snapshot_started")[-1]
    row.update(snapshot_s=commit["time"] - opening["time"], state_mb=commit["state_bytes"] >> 20)
    row.update(pause_ms=commit["pause_ms_max"], skew_ms=last["skew_ms"])

    leaf = next(up["node"] for up in reversed(job.events("node_up")) if up["node"] != job.coordinator())
    agents = {"coordinator": job.agent(job.coordinator()), "leaf": job.agent(leaf)}
    before = {role: core_seconds(pid) for role, pid in agents.items()}
    time.sleep(IDLE_S)
    for role, pid in agents.items():
        row[f"{role}_core_percent"] = (core_seconds(pid) - before[role]) / IDLE_S * 100
        row[f"{role}_mb"] = status(pid, "VmHWM") / 1024
    everybody = {event["pid"] for event in job.events("rank_started")[-ranks:] + job.events("node_up")}
    row["descriptors_max"] = max(len(os.listdir(f"/proc/{pid}/fd")) for pid in everybody)
    row["threads"] = sum(status(pid, "Threads") for pid in everybody)

    host = next(it["node"] for it in reversed(job.events("rank_started")) if it["node"] != job.coordinator())
    row["host_loss_s"] = job.seconds_to_restore_without(host, ranks)
    job.ask("snapshot")
    row["coordinator_loss_s"] = job.seconds_to_restore_without(job.coordinator(), ranks)
    (job.folder / "stop").touch()
    row["end_s"] = job.seconds_until("end", lambda: job.process.poll() is not None)
    row["wrongly_lost"] = len(job.events("node_lost")) - 2
    is_right = job.process.returncode == 0 and "right after" in (job.folder / "stdout").read_text()
    return "right" if is_right else f"exit {job.process.returncode}"


def run(cutline, size):
    nodes, ranks, pattern, kib = size.split(":")
    folder = Path(tempfile.mkdtemp(prefix="cutline-scaling-", dir="/dev/shm"))
    subprocess.run(["mpicc", "-O2", "-o", folder / "crowd", Path(__file__).with_name("crowd.c")], check=True)
    row = {"nodes": int(nodes), "ranks": int(ranks), "pattern": pattern}
    job = Job(cutline, folder, nodes, ranks, [pattern, kib, "stop"])
    try:
        row["outcome"] = measure(job, row)
    except (RuntimeError, OSError, subprocess.TimeoutExpired) as failure:
        row["outcome"] = str(failure).replace(",", "")[:40]
        print(*(folder / "stderr").read_text().splitlines()[-4:], sep="\n", file=sys.stderr)
    finally:
        job.process.send_signal(signal.SIGINT)
        job.process.wait()
        # `KEEP` leaves the folder to be looked at; there is no gain to measure. Off because it takes up room.
        # Set it to trace a failure. No journal entry.
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder)
    cells = (row.get(column, "") for column in COLUMNS)
    print(",".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells), flush=True)


if __name__ == "__main__":
    print(",".join(COLUMNS))
    for size in sys.argv[2:]:
        run(os.path.abspath(sys.argv[1]), size)
