#!/usr/bin/env python3
"""Draws the plots of journal/early-scaling.md from the results beside them."""

import csv
import math
from pathlib import Path

FOLDER = Path(__file__).parents[2] / "journal/scaling"
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 460, 260, 58, 130, 34, 40
COLOURS = ["#1f5fa8", "#c8551b", "#2e7d4f", "#7a4fa3"]


def rows(name, **wanted):
    with open(FOLDER / name) as file:
        return [row for row in csv.DictReader(file) if all(row[key] == value for key, value in wanted.items())]


def line(rows, column, scale=1):
    return [(int(row["nodes"]), float(row[column]) * scale) for row in rows if row[column]]


def label(number):
    units = [(1e9, " G"), (1e6, " M"), (1e3, " k"), (1, "")]
    size, suffix = next((unit for unit in units if number >= unit[0]), units[-1])
    return f"{number / size:g}{suffix}"


def plot(name, title, lines):
    """Both axes are logarithmic."""
    xs, ys = zip(*(point for points in lines.values() for point in points))
    low, high = math.floor(math.log10(min(ys))), math.ceil(math.log10(max(ys)))
    x = lambda nodes: round(LEFT + math.log(nodes / min(xs), max(xs) / min(xs)) * (WIDTH - LEFT - RIGHT))
    y = lambda value: round(HEIGHT - BOTTOM - (math.log10(value) - low) / (high - low) * (HEIGHT - TOP - BOTTOM))
    text = lambda x, y, words, more="": f'<text x="{x}" y="{y}" {more}>{words}</text>'
    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>', text(8, 18, title, 'font-weight="bold"')]
    for value in (10.0**power for power in range(low, high + 1)):
        parts.append(f'<path d="M{LEFT} {y(value)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 8, y(value) + 4, label(value), 'text-anchor="end"'))
    parts += [text(x(nodes), HEIGHT - BOTTOM + 16, nodes, 'text-anchor="middle"') for nodes in sorted(set(xs))]
    parts.append(text((LEFT + WIDTH - RIGHT) // 2, HEIGHT - 6, "nodes", 'text-anchor="middle"'))
    taken = 0
    for colour, (legend, points) in zip(COLOURS, sorted(lines.items(), key=lambda line: -line[1][-1][1])):
        path = " ".join(f"{x(nodes)},{y(value)}" for nodes, value in points)
        parts.append(f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>')
        parts += [f'<circle cx="{x(nodes)}" cy="{y(value)}" r="2.5" fill="{colour}"/>' for nodes, value in points]
        taken = max(y(points[-1][1]) + 4, taken + 13)
        parts.append(text(WIDTH - RIGHT + 8, taken, legend, f'fill="{colour}"'))
    size = f'width="{WIDTH}" height="{HEIGHT}" font-family="sans-serif" font-size="11"'
    (FOLDER / name).write_text("\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {size}>', *parts, "</svg>\n"]))


snapshot, idle = rows("simulated.csv", stretch="snapshot"), rows("simulated.csv", stretch="idle second")
plot("messages.svg", "Messages sent for one snapshot, pulses aside (simulated)", {
    "busiest node": line(snapshot, "messages_max"),
    "median node": line(snapshot, "messages_median"),
    "writes of the ledger": line(snapshot, "ledger_writes"),
})
plot("bytes.svg", "Bytes of control traffic (simulated)", {
    "snapshot, busiest": line(snapshot, "bytes_max"),
    "snapshot, median": line(snapshot, "bytes_median"),
    "idle second, busiest": line(idle, "bytes_max"),
    "the ledger's record": line(snapshot, "record_bytes"),
})
plot("memory.svg", "Bytes that the protocol holds in memory (simulated)", {
    "coordinator": line(snapshot, "coordinator_memory_bytes"),
    "leaf": line(snapshot, "leaf_memory_bytes"),
})
real = [row for row in rows("local.csv", pattern="ring") if row["nodes"] == row["ranks"]]
plot("local.svg", "Seconds, with one rank to a node, all on one machine (real)", {
    "start": line(real, "start_s"),
    "snapshot": line(real, "snapshot_s"),
    "loss of a host": line(real, "host_loss_s"),
})
machines = rows("machines-summary.csv")
plot("machines.svg", "Seconds, on separate machines with 64 MB each (real)", {
    "snapshot": line(machines, "commit_s"),
    "plain copy, slowest": line(machines, "raw_slowest_s"),
    "loss of a host": line(machines, "host_loss_s"),
    "after a power cut": line(machines, "restart_s"),
})
