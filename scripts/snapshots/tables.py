#!/usr/bin/env python3
"""tables.py FILE...: prints the tables again for the jobs that `bench.py --record` has put into the files."""

import json
import sys
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median
from typing import Any

Record = dict[str, Any]
PHASE_COLUMNS = {"half_s": 2, "last_s": 2, "lost_s": 2, "pause_ms": 0, "worst_pace_percent": 0}
THREAD_SECONDS_MIN = 0.015


def spread(samples: Iterable[float], digits: int) -> str:
    values = sorted(samples)
    return f"{median(values):.{digits}f} ({values[0]:.{digits}f} to {values[-1]:.{digits}f})" if values else ""


def print_table(headings: Iterable[str], rows: Iterable[Iterable[str]]) -> None:
    headings = list(headings)
    for cells in headings, ["---"] * len(headings), *rows:
        print("|", " | ".join(cells), "|")
    print()


def summary(jobs: list[Record]) -> dict[str, str]:
    """A job's first snapshot has no earlier one to learn from or to delete, so its `C` and `L` stand apart."""
    every = [job | snapshot for job in jobs for snapshot in job["snapshots"]]
    later = [job | snapshot for job in jobs for snapshot in job["snapshots"][1:]]
    return {
        "Jobs, snapshots": f"{len(jobs)}, {len(every)}",
        "A node's state, GB": f"{jobs[0]['node_bytes'] / 1e9:.2f}",
        "Pause, ms": spread((it["pause_ms"] for it in every), 0),
        "The same at rest, ms a second": spread((it["rest_pause_ms_per_s"] for it in every), 0),
        "Longest gap, ms": spread((it["longest_gap_ms"] for it in every), 0),
        "Pace in the worst 200 ms, %": spread((it["worst_pace_percent"] for it in every), 0),
        "C, s": spread((it["cost_s"] for it in later), 2),
        "C, memcpys": spread((it["cost_s"] / it["memcpy_s"] for it in later), 1),
        "L, s": spread((it["latency_s"] for it in later), 1),
        "L over the link's or the disk's time": spread((it["latency_s"] / it["least_latency_s"] for it in later if it["least_latency_s"]), 2),
        "First C, s": spread((job["snapshots"][0]["cost_s"] for job in jobs), 2),
        "First L, s": spread((job["snapshots"][0]["latency_s"] for job in jobs), 1),
        "pause_ms_max over the pause": spread((it["own_pause_ms"] / it["pause_ms"] for it in every if it["pause_ms"]), 2),
        "cost_ms over C": spread((it["own_cost_s"] / it["cost_s"] for it in later), 2),
        "Dropped packets": spread((it["dropped_packets"] for it in every), 0),
    }


def print_phases(jobs: list[Record]) -> None:
    """Medians, without the first snapshot of a job that has more."""
    snapshots = [snapshot for job in jobs for snapshot in job["snapshots"][1:] or job["snapshots"]]
    rows = (
        [phase, *(f"{median(it['phases'][phase][column] for it in snapshots):.{digits}f}" for column, digits in PHASE_COLUMNS.items())]
        for phase in snapshots[0]["phases"]
    )
    print_table([jobs[0]["build"], "Half done, s", "All done, s", "Lost, s", "Pause, ms", "Worst pace, %"], rows)
    seconds = {kind: median(it["threads_s"].get(kind, 0) for it in snapshots) for kind in snapshots[-1]["threads_s"]}
    kinds = sorted((kind for kind in seconds if seconds[kind] >= THREAD_SECONDS_MIN), key=lambda kind: -seconds[kind])
    print("Seconds for each rank:", ", ".join(f"{kind} {seconds[kind]:.2f}" for kind in kinds), end="\n\n")


def print_tables(records: Iterable[Record]) -> None:
    cases: dict[str, dict[str, list[Record]]] = defaultdict(lambda: defaultdict(list))
    for record in records:
        cases[record["case"]][record["build"]].append(record)
    for case, builds in cases.items():
        columns = [summary(jobs) for jobs in builds.values()]
        print_table([case, *builds], ([measure, *(column[measure] for column in columns)] for measure in columns[0]))
        for jobs in builds.values():
            print_phases(jobs)


if __name__ == "__main__":
    print_tables(json.loads(line) for name in sys.argv[1:] or sys.exit(__doc__) for line in Path(name).read_text().splitlines())
