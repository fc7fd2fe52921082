#!/usr/bin/env python3
"""phases.py FOLDER: where the time of a run on separate machines went, as tables in Markdown.

FOLDER has a folder for each machine, with these files:
    began       the Unix time at which its command was started
    log         its node's log, written under CUTLINE_LOG=debug
    events      what `--events` wrote there, if anything
    gauge       what gauge.py printed
    plain       what plain_copy.py printed, if it was run
    meter.RANK  what `traffic --meter` wrote, for any of its ranks
"""

import json
import re
import sys
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import median
from typing import Any

Json = dict[str, Any]
CLOCKS_APART_S = 0.2
SNAPSHOT_PHASES = {
    "prepared": r"Saving\(Epoch\({n}\), Prepared",
    "cut": r"Saving\(Epoch\({n}\), Counted",
    "own copy on disk": r"Saving\(Epoch\({n}\), Saved",
    "second copy on disk": r"driver: Fetched\(.*Ok",
}
RESTORE_PHASES = {
    "old ranks stopped": r"driver: Stopped",
    "piece fetched": r"driver: Fetched\(.*Ok",
    "files rolled back": r"driver: Rewound",
    "ranks loaded": r"driver: Block.*Loaded",
    "ranks running": r"driver: Block.*State\(Running",
}
START_PHASES = {"joined": r"driver: Stopped", "ranks running": RESTORE_PHASES["ranks running"]}
SHARES = "ranks", "cutline", "other and kernel", "hypervisor", "idle", "idle for disk", "disk busy"


@dataclass
class Machine:
    name: str
    began: float
    log: list[tuple[float, str]]
    gauge: list[Json]
    plain: Json
    progress: list[list[tuple[float, float]]]
    gaps: list[list[tuple[float, float]]]


def lines(path: Path) -> list[str]:
    return path.read_text(errors="replace").splitlines() if path.exists() else []


def objects(path: Path) -> list[Json]:
    """A line that a fault has torn is left out."""
    found = []
    for line in lines(path):
        with suppress(ValueError):
            found.append(json.loads(line))
    return found


def pairs(meter: Path, kind: str) -> list[tuple[float, float]]:
    return [(float(words[1]), float(words[2])) for words in map(str.split, lines(meter)) if words[0] == kind]


def load(folder: Path) -> Machine:
    stamped = (line.split(" ", 1) for line in lines(folder / "log") if re.match(r"\d{4}-\S+Z ", line))
    meters = sorted(folder.glob("meter.*"))
    return Machine(
        folder.name,
        float(lines(folder / "began")[0]),
        [(datetime.fromisoformat(stamp).timestamp(), text) for stamp, text in stamped],
        [it for it in objects(folder / "gauge") if isinstance(it, dict) and it.keys() >= {"t", "cpu", "by", "disk", "mb"}],
        next(iter(objects(folder / "plain")), {}),
        [pairs(it, "sent") for it in meters],
        [pairs(it, "gap") for it in meters],
    )


def at(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def spread(values: list[float]) -> str:
    return f"{at(values, 0.5):.1f} | {at(values, 0.9):.1f} | {max(values):.1f}"


def shares(machines: list[Machine], since: float, until: float) -> list[str]:
    """The percentages of SHARES, and the megabytes a second that a machine sent."""
    spent: Counter[str] = Counter()
    for sample in (it for machine in machines for it in machine.gauge if since < it["t"] <= until + 0.25):
        user, system, idle, for_disk, stolen = sample["cpu"]
        ranks = sample["by"].get("traffic", 0)
        own = sum(ms for name, ms in sample["by"].items() if name.startswith(("cutline", "etcd")))
        spent.update(dict(zip(SHARES, [ranks, own, user + system - ranks - own, stolen, idle, for_disk, sample["disk"]])))
        spent.update(all=sum(sample["cpu"]), sent=sample["mb"][3])
    whole = spent["all"] or 1
    return [f"{100 * spent[it] / whole:.0f}" for it in SHARES] + [f"{1000 * spent['sent'] / whole:.0f}"]


def phase_rows(title: str, phases: dict[str, str], machines: list[Machine], since: float, until: float) -> None:
    before = since
    for phase, pattern in phases.items():
        found = {it.name: [time for time, text in it.log if since - CLOCKS_APART_S <= time <= until + CLOCKS_APART_S and re.search(pattern, text)] for it in machines}
        ends = {name: times[-1] for name, times in found.items() if times}
        if ends:
            most, last = at(list(ends.values()), 0.9), max(machines, key=lambda it: ends.get(it.name, 0))
            stolen = shares([last], before, ends[last.name])[SHARES.index("hypervisor")]
            about = f"{last.name}: hypervisor {stolen}%" + (f", plain copy {last.plain['copy']:.0f} s" if last.plain else "")
            seconds = spread([it - since for it in ends.values()])
            print(f"| {title} | {phase} | {len(ends)} | {seconds} | {' | '.join(shares(machines, min(before, most), most))} | {about} |")
            title, before = "", max(ends.values()) if phase in ("prepared", "joined", "piece fetched") else max(before, most)


def pace(machines: list[Machine], since: float, until: float) -> float:
    """The median rank's messages a second."""
    inside = ([it for it in marks if since <= it[0] <= until] for machine in machines for marks in machine.progress)
    return median([(it[-1][1] - it[0][1]) / (it[-1][0] - it[0][0]) for it in inside if len(it) > 1] or [0.0])


def gap_row(title: str, machines: list[Machine], since: float, until: float) -> None:
    longest = [1e3 * max((to - start for start, to in gaps if since <= start and to <= until), default=0) for it in machines for gaps in it.gaps]
    print(f"| {title} | {until - since:.1f} | {pace(machines, since, until):.0f} | {at(longest, 0.5):.0f} | {at(longest, 0.99):.0f} |")


def main(folder: Path) -> None:
    machines = [load(it) for it in sorted(folder.iterdir()) if (it / "began").exists()]
    events = sorted((event for it in folder.glob("*/events") for event in objects(it)), key=lambda it: it["time"])

    def following(time: float, *kinds: str) -> Json:
        return next((it for it in events if it["time"] >= time and it["event"] in kinds), {})

    print(f"| | Phase | Machines | Half, s | 90%, s | Last, s | {' | '.join(f'{it}, %' for it in SHARES)} | Sent, MB/s | The last one |")
    print("|---" * (len(SHARES) + 8) + "|")
    began, first = max(it.began for it in machines), following(0, "snapshot_started")["time"]
    phase_rows("Start", START_PHASES, machines, began, first)
    print(f"| Computing | the last 10 s | | | | | {' | '.join(shares(machines, first - 10, first))} | |")
    spans = [("Before any snapshot", first - 10, first)]
    for event in events:
        since = event["time"]
        if event["event"] == "snapshot_started":
            number, end = event["snapshot"], following(since, "snapshot_committed", "snapshot_aborted")
            if end.get("event") == "snapshot_committed":
                phases = {name: it.format(n=number) for name, it in SNAPSHOT_PHASES.items()}
                phase_rows(f"Snapshot {number}, {end['time'] - since:.1f} s", phases, machines, since, end["time"])
                spans.append((f"Snapshot {number}", since, end["time"]))
        elif event["event"] == "restore_started" and (end := following(since, "restore_finished")):
            phase_rows(f"Restore, {end['time'] - since:.1f} s", RESTORE_PHASES, machines, since - 1, end["time"])
    if plain := [it.plain for it in machines if it.plain]:
        print("\n| Plain copy | Half, s | 90%, s | Last, s |\n|---|---|---|---|")
        for stage in "own", "copy", "read":
            print(f"| {stage} | {spread([it[stage] for it in plain])} |")
    if any(it.gaps for it in machines):
        print("\n| | Seconds | Messages a second | A rank's longest gap, ms: typical | Slowest 1% |\n|---|---|---|---|---|")
        for title, since, until in spans:
            gap_row(title, machines, since, until)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
