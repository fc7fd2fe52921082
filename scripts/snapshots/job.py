"""examples/traffic under cutline, on the nodes of a case. The caller's namespaces end whatever a failure leaves."""

import json
import os
import re
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

import network
from cases import Case

Event = dict[str, Any]
PATIENCE_S = 300


@dataclass(frozen=True)
class Snapshot:
    began: float
    committed: float
    event: Event
    counts: network.Counts


@dataclass(frozen=True)
class Rest:
    span: tuple[float, float]
    counts: network.Counts


class Job:
    def __init__(self, cutline: Path, case: Case, traffic: Path, folder: Path, cores: list[int]) -> None:
        """The first of the cores go to the ranks, one each, and the switch gets the others."""
        self.cutline, self.case, self.folder = cutline, case, folder
        self.work, self.cues = self.made("work"), self.made("cues")
        self.environment = os.environ | {"HOME": str(self.made("home")), "TMPDIR": str(self.made("tmp")), "CUTLINE_LOG": "debug"}
        load = case.load
        words = f"""--interval off --allow-memory-store --spares 0 --exclude {self.cues} -n {case.ranks} {traffic}
            --state {case.state_mib}M --messages {load.messages} --work {load.work} --sizes {load.sizes} --rate 0
            --steps 1000000 --until {self.cues}/stop --meter {self.cues}""".split()
        if case.network is None:
            self.commands = [self.start(0, [], cores[: case.ranks], [f"--local-nodes={case.nodes}", *words])]
            return
        shares = [cores[node * case.ranks_per_node :][: case.ranks_per_node] for node in range(case.nodes)]
        network.wire(case.network, shares, cores[case.ranks :])
        subprocess.run([cutline, "key", folder / "key"], capture_output=True, check=True)
        places = [f"{network.address(node)}:22000" for node in range(case.nodes)]
        group = [f"--nodes={case.nodes}", f"--join={','.join(places[:3])}", f"--key={folder}/key", f"--shared={self.work}"]
        self.commands = [
            self.start(node, network.entering(node), share, [*group, f"--listen={places[node]}", *words])
            for node, share in enumerate(shares)
        ]

    def made(self, name: str) -> Path:
        (self.folder / name).mkdir()
        return self.folder / name

    def start(self, node: int, entering: list[str], cores: list[int], words: list[str]) -> subprocess.Popen[bytes]:
        home = self.made(f"m{node}")
        command = [*entering, "taskset", "-c", ",".join(map(str, cores)), str(self.cutline), "run"]
        command += [f"--dir={home}/job", f"--events={home}/events", *words]
        with open(home / "out", "w") as out, open(home / "err", "w") as err:
            return subprocess.Popen(command, cwd=self.work, env=self.environment, stdin=subprocess.DEVNULL, stdout=out, stderr=err)

    def printed(self, stream: str) -> str:
        return "".join(path.read_text() for path in self.folder.glob(f"m*/{stream}"))

    def wait_for(self, what: str, holds: Callable[[], object]) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while not holds():
            if time.monotonic() > deadline or any(command.poll() for command in self.commands):
                raise SystemExit(f"no {what}: {self.printed('err')[-500:]}")
            time.sleep(0.05)

    def events(self, kind: str) -> list[Event]:
        lines = {line for path in self.folder.glob("m*/events") for line in path.read_text().split("\n")[:-1]}
        return sorted((event for event in map(json.loads, lines) if event["event"] == kind), key=lambda event: event["time"])

    def logs(self) -> list[list[tuple[float, str]]]:
        """Each node's lines, with their times."""
        texts = (path.read_text(errors="replace") for path in self.folder.glob("m*/job/logs/node-*.log"))
        stamped = (re.findall(r"^(\d{4}-\S+Z) (.*)", text, re.MULTILINE) for text in texts)
        return [[(datetime.fromisoformat(stamp).timestamp(), line) for stamp, line in lines] for lines in stamped]

    def counts(self) -> network.Counts:
        return network.counts() if self.case.network else network.Counts()

    def rest(self) -> Rest:
        time.sleep(self.case.settling_s)
        before, start = self.counts(), time.time()
        time.sleep(self.case.rest_s)
        return Rest(counts=self.counts() - before, span=(start, time.time()))

    def snapshot(self) -> Snapshot:
        coordinator = self.events("coordinator_elected")[-1]["node"]
        node = next((node for node in range(self.case.nodes) if coordinator.startswith(f"{network.address(node)}:")), 0)
        before = self.counts()
        command = [str(self.cutline), "snapshot", "--json", f"--dir={self.folder}/m{node}/job"]
        answer = subprocess.run(command, env=self.environment, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        if answer.returncode:
            raise SystemExit(f"no commit: {answer.stderr[-500:]}")
        number = json.loads(answer.stdout)["snapshot"]

        def told(kind: str) -> list[Event]:
            return [event for event in self.events(kind) if event["snapshot"] == number]

        self.wait_for("event of the commit", lambda: told("snapshot_committed"))
        commit = told("snapshot_committed")[0]
        return Snapshot(told("snapshot_started")[0]["time"], commit["time"], commit, self.counts() - before)

    def finish(self) -> None:
        (self.cues / "stop").touch()
        self.wait_for("end", lambda: all(command.poll() == 0 for command in self.commands))
        if self.events("restore_started"):
            raise SystemExit("the job was restored, so its meter is not whole")
