"""One job of one case: takes its snapshots, checks its answer, and prints its figures as a line of JSON. bench.py starts it."""

import json
import os
import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from statistics import median
from typing import Any

import network
import yardsticks
from cases import CASES, Case
from job import Job, Rest, Snapshot
from meter import Meter
from threads import Threads

Figures = dict[str, Any]
# Each phase, and the line with which a node's log ends it.
PHASES = {
    "prepare": r"Saving\(Epoch\(\d+\), Prepared",
    "cut": r"Saving\(Epoch\(\d+\), Counted",
    "own copy": r"Saving\(Epoch\(\d+\), Saved",
    "second copy": r"driver: Fetched\(.*Ok",
}


def check_answer(case: Case, output: str, expect: Path) -> None:
    steps, checksum = re.findall(r"step (\d+):", output)[-1], re.findall(r"checksum (\w+)", output)[-1]
    commands = ([expect, case.ranks, rank, case.state_mib << 20, case.load.messages, 0, steps] for rank in range(case.ranks))
    running = [subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, text=True) for words in commands]
    shares = (re.findall(r"share (\w+)", process.communicate()[0])[0] for process in running)
    if sum(int(share, 16) for share in shares) % 2**64 != int(checksum, 16):
        raise SystemExit(f"the answer is WRONG after {steps} steps")


def phases(snapshot: Snapshot, logs: list[list[tuple[float, str]]], meter: Meter, rate: float, settled: float) -> Figures:
    """When the middle node and the last one ended each phase, and what the ranks lost since the last ended the one before."""
    ends = {}
    for phase, pattern in PHASES.items():
        times = ([at for at, line in log if snapshot.began <= at <= snapshot.committed and re.search(pattern, line)] for log in logs)
        ends[phase] = [max(node) for node in times if node]
    ends |= {"commit": [snapshot.committed], "settle": [settled]}
    figures, start = {}, snapshot.began
    for phase, nodes in ends.items():
        span = start, max([start, *nodes])
        figures[phase] = {
            "half_s": median(nodes or [start]) - snapshot.began,
            "last_s": span[1] - snapshot.began,
            "lost_s": meter.lost_s(span, rate),
            "pause_ms": meter.pause_ms(span),
            "worst_pace_percent": meter.worst_pace_percent(span, rate),
        }
        start = span[1]
    return figures


def link_s(case: Case, snapshot: Snapshot, rest: Rest, meter: Meter) -> float | None:
    """The time that a node's copy needs on the link. Zero and unchanged pages are not sent, so the switch counts its bytes."""
    if not (case.network and case.network.bytes_per_s):
        return None
    messages_share = meter.sent((snapshot.began, snapshot.committed)) / meter.sent(rest.span)
    return (snapshot.counts.sent_bytes - messages_share * rest.counts.sent_bytes) / case.nodes / case.network.bytes_per_s


def figures_of(job: Job, snapshots: list[Snapshot], rests: list[Rest], threads: Threads, disk_s: float | None) -> list[Figures]:
    case, meter, logs, all_figures = job.case, Meter(job.cues), job.logs(), []
    for index, (snapshot, rest) in enumerate(zip(snapshots, rests, strict=True)):
        around, settled = [it.span for it in rests[max(index - 1, 0) : index + 1]], rest.span[0]
        rate, span = meter.rate(*around), (snapshot.began, snapshot.committed)
        all_figures.append({
            "pause_ms": meter.pause_ms(span),
            "longest_gap_ms": meter.longest_gap_ms(span),
            "rest_pause_ms_per_s": meter.pause_ms(rest.span) / case.rest_s,
            "worst_pace_percent": meter.worst_pace_percent(span, rate),
            "cost_s": meter.lost_s((snapshot.began, settled), rate),
            "latency_s": snapshot.committed - snapshot.began,
            "least_latency_s": disk_s or link_s(case, snapshot, rest, meter),
            "own_pause_ms": snapshot.event["pause_ms_max"],
            "own_cost_s": snapshot.event["cost_ms"] / 1e3,
            "dropped_packets": snapshot.counts.dropped_packets,
            "phases": phases(snapshot, logs, meter, rate, settled),
            "threads_s": threads.extra_per_rank((snapshot.began, settled), around),
        })
    return all_figures


def measure(cutline: Path, case: Case, count: int, programs: Path, folder: Path) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= case.ranks:
        raise SystemExit(f"this case needs more than {case.ranks} cores; try --ranks-per-node")
    network.shell("ip link set lo up")
    if not case.is_on_disk:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=90%,huge=within_size", "none", folder], check=True)
    memcpy_s = yardsticks.memcpy_s(case.state_mib << 20, cores[: case.ranks])
    disk_s = yardsticks.disk_s(folder, 2 * case.ranks * case.state_mib << 20) if case.is_on_disk else None

    job = Job(cutline, case, programs / "traffic", folder, cores)
    os.sched_setaffinity(0, cores[case.ranks :])
    job.wait_for("first step", lambda: job.printed("out"))
    threads, snapshots, rests = Threads({event["pid"] for event in job.events("rank_started")}), [], []
    for _ in range(count):
        snapshots.append(job.snapshot())
        rests.append(job.rest())
    threads.stopped.set()
    job.finish()
    os.sched_setaffinity(0, cores)
    check_answer(case, job.printed("out"), programs / "expect")

    node_bytes = snapshots[-1].event["state_bytes"] / case.nodes
    return {"node_bytes": node_bytes, "memcpy_s": memcpy_s, "snapshots": figures_of(job, snapshots, rests, threads, disk_s)}


def main() -> None:
    order = json.loads(sys.argv[1])
    case = replace(CASES[order["case"]], **order["changes"])
    print(json.dumps(measure(Path(order["cutline"]), case, order["snapshots"], Path(order["programs"]), Path(order["folder"]))))


if __name__ == "__main__":
    main()
