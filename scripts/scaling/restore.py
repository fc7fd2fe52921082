#!/usr/bin/env python3
"""restore.py CUTLINE LOAD:NODES:RANKS:AMOUNT:MIB...

Times restores on local nodes, in $TMPDIR, and prints a line for each size. The loads are those of restore.c.
A job takes a snapshot, does its work on files, and loses a host. It must then end with the right answer.
KEEP=1 leaves its folder, where the nodes' logs have the time of each stage of the rollback.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

PATIENCE_S = 300


class Job:
    def __init__(self, cutline: str, folder: Path, size: str) -> None:
        load, nodes, ranks, amount, mib = size.split(":")
        self.cutline, self.folder = cutline, folder
        options = f"run --allow-memory-store --local-nodes {nodes} --spares 1 --interval off -n {ranks}"
        places = ["--dir", str(folder / "state"), "--events", str(folder / "events")]
        (folder / "work").mkdir()
        with open(folder / "stdout", "w") as out, open(folder / "stderr", "w") as err:
            command = [cutline, *options.split(), *places, "../restore", load, amount, mib]
            work = folder / "work"
            self.process = subprocess.Popen(command, cwd=work, stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    def events(self, kind: str) -> list[dict[str, Any]]:
        path = self.folder / "events"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [json.loads(line) for line in lines if f'"{kind}"' in line]

    def has_said(self, word: str) -> bool:
        return word in (self.folder / "stdout").read_text()

    def wait_until(self, holds: Callable[[], object]) -> None:
        began = time.time()
        while not holds():
            if self.process.poll() is not None and not holds() or time.time() - began > PATIENCE_S:
                raise RuntimeError((self.folder / "stderr").read_text()[-1000:])
            time.sleep(0.02)

    def ask(self, command: str) -> None:
        subprocess.run([self.cutline, command, "--dir", self.folder / "state"], check=True, capture_output=True)


def measure(job: Job) -> str:
    job.wait_until(lambda: job.has_said("ready"))
    job.ask("snapshot")
    (job.folder / "go").touch()
    job.wait_until(lambda: job.has_said("written"))
    coordinator = job.events("coordinator_elected")[-1]["node"]
    host = next(it["node"] for it in reversed(job.events("rank_started")) if it["node"] != coordinator)
    agent = [it["pid"] for it in job.events("node_up") if it["node"] == host][-1]
    killed = time.time()
    os.killpg(agent, signal.SIGKILL)
    job.wait_until(lambda: job.events("restore_finished"))
    started, finished = (job.events(kind)[0]["time"] for kind in ["restore_started", "restore_finished"])
    (job.folder / "end").touch()
    job.wait_until(lambda: job.has_said("right"))
    ended = time.time()
    job.wait_until(lambda: job.process.poll() is not None)
    if job.process.returncode != 0:
        raise RuntimeError(f"exit {job.process.returncode}")
    return f"noticed {started - killed:.2f} restored {finished - started:.3f} ended {time.time() - ended:.2f}"


def run(cutline: str, size: str) -> None:
    folder = Path(tempfile.mkdtemp(prefix="cutline-restore-"))
    subprocess.run(["mpicc", "-O2", "-o", folder / "restore", Path(__file__).with_name("restore.c")], check=True)
    job = Job(cutline, folder, size)
    try:
        print(size, measure(job), flush=True)
    finally:
        job.process.send_signal(signal.SIGINT)
        job.process.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder)


if __name__ == "__main__":
    for size in sys.argv[2:]:
        run(os.path.abspath(sys.argv[1]), size)
