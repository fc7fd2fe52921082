#!/usr/bin/env python3
"""Prints the tables of journal/early-performance.md from results.txt, and draws its plots."""

from dataclasses import dataclass
from math import log, sqrt
from pathlib import Path
from statistics import mean, median

FOLDER = Path(__file__).parent
BETWEEN_FAILURES = {"500 machines": 6 * 3600, "5,000 machines": 36 * 60}
TARGETS = {"500 machines": 98, "5,000 machines": 92}
MACHINE_GB = 17.2  # 8 ranks of 2 GiB
LINK_GB_S = 1.25
SLOW_GB_S = 0.5
COLOURS = ["#999", "#1764ab", "#e08214", "#4d9221"]
FIGURES = [
    ("pause_ms", "Pause (ms)", "100, 50"),
    ("crowded_pause_ms", "&emsp;with every core busy", ""),
    ("overhead_percent", "o, the traffic example (%)", "0.5, 0"),
    ("snapshot_cost_ratio", "C with every core busy (memcpys)", "4, 2"),
    ("snapshot_cost_seconds", "&emsp;in seconds", ""),
    ("first_cost_seconds", "&emsp;a job's first snapshot (s)", ""),
    ("roomy_cost_seconds", "&emsp;with cores to spare (s)", ""),
    ("commit_ratio", "L, over the disk's time", "1.5, 1.2"),
    ("commit_latency_seconds", "&emsp;in seconds", ""),
    ("crowded_commit_seconds", "&emsp;with every core busy (s)", ""),
    ("recovery_ratio", "R after detection, over the disk's time", "1.5, 1.2"),
    ("recovery_seconds", "&emsp;with detection (s)", ""),
    ("extra_memory_percent", "Extra memory (% of the state)", "50, 25"),
    ("agent_memory_mb", "An agent's memory (MB)", "128, 64"),
    ("written_percent", "A tenth changed: written (%)", "15, 11"),
    ("sent_percent", "A tenth changed: sent (%)", "15, 11"),
    ("shm_latency_ratio", "Latency over stock's, shared memory", "1.5, 1"),
    ("tcp_latency_ratio", "Latency over stock's, TCP", "1.1, 1"),
    ("tcp_rate_ratio", "Small-message rate over stock's, TCP", "1, 3"),
    ("shm_bandwidth_ratio", "Bandwidth over stock's, shared memory", "0.9, 1"),
    ("tcp_bandwidth_ratio", "Bandwidth over stock's, TCP", "0.9, 1"),
]


@dataclass
class Terms:
    o: float
    C: float
    L: float
    R: float

    def best_interval(self, M):
        return min(max(sqrt(2 * self.C * M), self.L), 540)

    def losses(self, M, T):
        return {"o": self.o, "C/T": self.C / T, "T/2M": T / 2 / M, "(L + R)/M": (self.L + self.R) / M}

    def goodput(self, M, T):
        return 100 * (1 - sum(self.losses(M, T).values()))


def samples(build, figure, state="2G"):
    rows = (line.split() for line in (FOLDER / "results.txt").read_text().splitlines())
    return [float(word) for row in rows if row[:3] == [build, state, figure] for word in row[3:]]


def terms(build, cost="snapshot_cost_seconds", disk_and_link_gb_s=None):
    L, R = (median(samples(build, figure)) for figure in ["commit_latency_seconds", "recovery_seconds"])
    if disk_and_link_gb_s:
        L = max(L, 2 * MACHINE_GB / disk_and_link_gb_s)
    moving = MACHINE_GB / (disk_and_link_gb_s or LINK_GB_S)
    o = max(mean(samples(build, "overhead_percent") or samples(build, "overhead_percent", "256M")) / 100, 0)
    return Terms(o, median(samples(build, cost)), max(L, moving), R + moving)


def text(x, y, words, anchor="start", colour="#222"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour, style=""):
    path = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{path}" fill="none" stroke="{colour}" {style}/>'


def save(name, height, shapes):
    head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 {height}" font-family="sans-serif" font-size="12">'
    (FOLDER / name).write_text("\n".join([head, '<rect width="100%" height="100%" fill="#fff"/>', *shapes, "</svg>\n"]))


def draw_intervals(cases):
    shapes = [text(50 + 180 * i, 18, "— " + name, colour=COLOURS[i]) for i, name in enumerate(cases)]
    for left, (size, M), lowest in zip([50, 430], BETWEEN_FAILURES.items(), [90, 75]):
        x = lambda T: left + 310 * log(T / 20) / log(600 / 20)
        y = lambda goodput: 270 - 210 * (goodput - lowest) / (100 - lowest)
        shapes.append(text(left, 48, f"Goodput on {size}, M = {M // 60} minutes"))
        for tick in range(lowest, 101, (100 - lowest) // 5):
            shapes += [line([(x(20), y(tick)), (x(600), y(tick))], "#e4e4e4"), text(left - 6, y(tick) + 4, f"{tick}%", "end")]
        shapes += [text(x(T), 288, T, "middle") for T in [20, 60, 120, 300, 600]]
        shapes.append(text(left + 155, 306, "seconds between snapshots", "middle"))
        target = y(TARGETS[size])
        shapes += [line([(x(20), target), (x(600), target)], "#222", 'stroke-dasharray="4"'), text(x(20), target - 4, "target")]
        for colour, case in zip(COLOURS, cases.values()):
            intervals = [T for T in (20 * 30 ** (i / 60) for i in range(61)) if T >= case.L and case.goodput(M, T) >= lowest]
            shapes.append(line([(x(T), y(case.goodput(M, T))) for T in intervals], colour, 'stroke-width="2"'))
    save("interval.svg", 316, shapes)


def draw_losses(cases, M):
    rows = {name: case.losses(M, case.best_interval(M)) for name, case in cases.items()}
    scale = 540 / max(sum(losses.values()) for losses in rows.values())
    shapes = [text(10, 18, "Time lost on 500 machines")]
    shapes += [text(250 + 80 * i, 18, "■ " + term, colour=COLOURS[i]) for i, term in enumerate(rows["baseline"])]
    for row, (name, losses) in enumerate(rows.items()):
        x, y = 170, 34 + 28 * row
        shapes.append(text(x - 8, y + 14, name, "end"))
        for colour, loss in zip(COLOURS, losses.values()):
            shapes.append(f'<rect x="{x:.1f}" y="{y}" width="{loss * scale:.1f}" height="20" fill="{colour}"/>')
            x += loss * scale
        shapes.append(text(x + 6, y + 14, f"{sum(losses.values()):.1%}"))
    save("losses.svg", 40 + 28 * len(rows), shapes)


def spread(values):
    show = lambda value: f"{value:.{2 if abs(value) < 3 else 1 if abs(value) < 20 else 0}f}"
    if len(values) < 2:
        return "".join(f"{show(value)} (once)" for value in values)
    return f"{show(median(values))} ({show(min(values))} to {show(max(values))})"


def print_table(heading, rows):
    for cells in [heading, ["---"] * len(heading), *rows]:
        print("|", " | ".join(cells), "|")
    print()


def projection(name, case):
    best = ((M, case.best_interval(M)) for M in BETWEEN_FAILURES.values())
    cells = [f"{T:.0f} s, **{case.goodput(M, T):.1f}%**" for M, T in best]
    return [name, f"{case.o:.1%}", f"{case.C:.1f} s", f"{case.L:.0f} s", f"{case.R:.0f} s", *cells]


columns = [(build, state) for state in ["256M", "2G"] for build in ["baseline", "now"]]
print_table(
    ["", "Must, aim", *(f"8 x {state[:-1]} {state[-1]}B, {build}" for build, state in columns)],
    [[label, bar, *(spread(samples(build, name, state)) for build, state in columns)] for name, label, bar in FIGURES],
)
cases = {
    "baseline": terms("baseline"),
    "now, every core busy": terms("now"),
    "now, cores to spare": terms("now", cost="roomy_cost_seconds"),
    "now, busy, at 500 MB/s": terms("now", disk_and_link_gb_s=SLOW_GB_S),
}
print_table(
    ["", "o", "C", "L", "R", *(f"{size}: T, goodput" for size in BETWEEN_FAILURES)],
    [projection(name, case) for name, case in cases.items()],
)
draw_intervals(cases)
draw_losses(cases, BETWEEN_FAILURES["500 machines"])
