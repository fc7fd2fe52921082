#!/usr/bin/env python3
"""machines.py FOLDER...: reduces runs on separate machines to the three `machines-*.csv` of journal/scaling.

Each FOLDER is named for the number of machines. It holds two runs, `paced` and `faults`, each with a folder for every machine:
    events      what `--events` wrote
    began       Unix time of each start of the command
    meter.RANK  what `traffic --meter` wrote
    attempts    on any one machine: `cutline snapshots --json`, an object a line
    gauge       now and then: Unix time, the agent's pid, and the clock ticks and resident pages of it and of its etcd
    raw         Unix time and seconds, for each plain copy of a piece to two disks, made on all machines at once
"""

import csv
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

RESULTS = Path(__file__).parents[2] / "journal/scaling"
TICKS_PER_SECOND, PAGES_PER_MB = 100, 256


def lines(run, pattern):
    """The lines of each such file, by machine."""
    return {file.parent.name: file.read_text().splitlines() for file in run.glob(f"*/{pattern}")}


def numbers(run, name):
    return {node: [[float(word) for word in line.split()] for line in text] for node, text in lines(run, name).items()}


def objects(run, name):
    whole = (line for text in lines(run, name).values() for line in text if line.endswith("}"))
    return sorted(map(json.loads, whole), key=lambda it: it["time"])


def commits(run):
    return list({it["snapshot"]: it for it in objects(run, "attempts") if it["status"] == "committed"}.values())


def percentile(values, share):
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def pauses(run):
    """Each rank's summed gaps in ms: during each snapshot, and in as many spans of their length before the first."""
    spans = [(it["time"], it["duration_ms"] / 1e3) for it in commits(run)]
    quiet, end = [], spans[0][0]
    for _, length in spans:
        end -= length
        quiet.append((end, length))
    found = {"snapshot": [], "none": []}
    for meter in lines(run, "meter.*").values():
        gaps = [tuple(map(float, line.split()[1:3])) for line in meter if line.startswith("gap")]
        warm = float(meter[0].split()[1]) + 3
        for during, chosen in ("snapshot", spans), ("none", [span for span in quiet if span[0] > warm]):
            for start, length in chosen:
                found[during].append(1e3 * sum(max(0, min(to, start + length) - max(since, start)) for since, to in gaps))
    return found


def outages(events):
    """From each loss's being known until all ranks run, and the node that was lost."""
    for lost in (it for it in events if it["event"] == "node_lost"):
        yield lost["node"], after(events, lost["time"], "restore_finished")["time"] - lost["time"]


def after(events, time, kind):
    return next(it for it in events if it["time"] >= time and it["event"] == kind)


def footprints(run, since, until):
    """Each machine's share of a core, and its most MB, for the agent and etcd together."""
    found = {}
    for node, samples in numbers(run, "gauge").items():
        samples = [sample for sample in samples if since <= sample[0] <= until]
        if len(samples) > 1:
            first, last = samples[0], samples[-1]
            ticks = last[2] + last[4] - first[2] - first[4]
            found[node] = ticks / TICKS_PER_SECOND / (last[0] - first[0]), max(it[3] + it[5] for it in samples) / PAGES_PER_MB
    return found


def summary(size):
    run, events = size / "faults", objects(size / "faults", "events")
    began = [[time for time, in starts] for starts in numbers(run, "began").values()]
    first_start, second_start = max(it[0] for it in began), max(it[-1] for it in began)
    ranks = [it for it in events if it["event"] == "rank_started"]
    running = ranks[len({it["rank"] for it in ranks}) - 1]["time"]
    coordinator = after(events, 0, "coordinator_elected")["node"].split(":")[0]
    used = footprints(run, running, after(events, 0, "node_lost")["time"] - 5)
    raw = defaultdict(list)
    for time, seconds in (sample for samples in numbers(run, "raw").values() for sample in samples):
        raw[time].append(seconds)
    return {
        "start_s": running - first_start,
        "restart_s": after(events, second_start, "restore_finished")["time"] - second_start,
        "commit_s": median(it["duration_ms"] for it in commits(run)) / 1e3,
        "raw_median_s": median(map(median, raw.values())),
        "raw_slowest_s": median(map(max, raw.values())),
        "host_loss_s": next(outages(events))[1],
        "losses": " ".join(f"{seconds:.1f}" for _, seconds in outages(events)),
        "coordinator_core": used[coordinator][0],
        "median_core": median(core for core, _ in used.values()),
        "coordinator_mb": used[coordinator][1],
        "median_mb": median(mb for _, mb in used.values()),
    }


def write(name, rows):
    with open(RESULTS / f"machines-{name}.csv", "w") as file:
        table = csv.DictWriter(file, rows[0], lineterminator="\n")
        table.writeheader()
        table.writerows({key: round(it, 3) if isinstance(it, float) else it for key, it in row.items()} for row in rows)


sizes = {int(Path(folder).name): Path(folder) for folder in sys.argv[1:]}
FIGURES = "snapshot", "duration_ms", "pause_ms_max", "skew_ms", "channel_bytes"
write("summary", [{"nodes": nodes, **summary(size)} for nodes, size in sizes.items()])
write("commits", [
    {"nodes": nodes, "run": run, **{key: commit[key] for key in FIGURES}}
    for nodes, size in sizes.items() for run in ("paced", "faults") for commit in commits(size / run)
])
write("pauses", [
    {"nodes": nodes, "during": during, "samples": len(sums), **{f"p{p}_ms": percentile(sums, p / 100) for p in (1, 10, 25, 50, 75, 90, 99, 100)}}
    for nodes, size in sizes.items() for during, sums in pauses(size / "paced").items() if sums
])
