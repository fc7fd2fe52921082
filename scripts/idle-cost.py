#!/usr/bin/env python3
"""Prints the processor time and the wakeups of cutline's threads between snapshots. See docs/reference/benchmarks.md."""

import argparse
import os
import subprocess
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

# By thread id: its name, the nanoseconds for which it has run, and how often it was given a core.
Readings = dict[str, tuple[str, int, int]]


def read_threads(pid: str, readings: Readings) -> Readings:
    """Those of a process and its descendants."""
    with suppress(OSError):
        process = Path(f"/proc/{pid}/comm").read_text().strip()
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                ran_ns, _, runs = map(int, (task / "schedstat").read_text().split())
                readings[task.name] = (f"{process}: {(task / 'comm').read_text().strip()}", ran_ns, runs)
                for child in (task / "children").read_text().split():
                    read_threads(child, readings)
    return readings


def report(node: int, before: Readings, after: Readings, seconds: float) -> None:
    ran_ns: Counter[str] = Counter()
    runs: Counter[str] = Counter()
    for thread, (name, ns, count) in after.items():
        _, ns_before, count_before = before.get(thread, (name, 0, 0))
        for row in [name, "all"] * (name != "traffic: traffic"):
            ran_ns[row] += ns - ns_before
            runs[row] += count - count_before
    print(f"{f'node {node}':32}{'ms/s':>10}{'wakeups/s':>10}")
    for name, ns in ran_ns.most_common():
        if runs[name]:
            print(f"  {name:30}{ns / 1e6 / seconds:10.2f}{runs[name] / seconds:10.1f}")


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    cutline, cores = Path(options.cutline).resolve(), sorted(os.sched_getaffinity(0))
    subprocess.run([cutline, "key", "key"], cwd=folder, check=True, capture_output=True)
    addresses = [f"127.0.0.1:{options.port + 10 * node}" for node in range(options.nodes)]
    nodes = []
    for node, address in enumerate(addresses):
        words = ["taskset", "-c", ",".join(map(str, cores[node % len(cores) :: options.nodes])), str(cutline), "run"]
        words += [f"--nodes={options.nodes}", "--spares=0", f"--join={','.join(addresses[:3])}", f"--listen={address}", "--key=key"]
        words += [f"--dir=node{node}", "--interval=off", f"--ntasks={options.ranks * options.nodes}", str(Path(options.traffic).resolve())]
        words += ["--steps=1000000", "--until=stop", "--messages=1", "--rate=1", f"--state={options.state}"]
        nodes.append(stack.enter_context(subprocess.Popen(words, cwd=folder, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)))
    stack.callback((folder / "stop").touch)
    while subprocess.run([cutline, "snapshot", "--dir=node0"], cwd=folder, check=False, capture_output=True).returncode:
        assert nodes[0].poll() is None, "the job has ended"
        time.sleep(1)
    time.sleep(5)
    before, began = [read_threads(str(node.pid), {}) for node in nodes], time.monotonic()
    time.sleep(options.seconds)
    after, seconds = [read_threads(str(node.pid), {}) for node in nodes], time.monotonic() - began
    for node in range(options.nodes):
        report(node, before[node], after[node], seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cutline", default="target/release/cutline", help="the build to measure")
    parser.add_argument("--traffic", default="build/examples/traffic", help="the built example, which hardly sends or computes here")
    parser.add_argument("--nodes", type=int, default=4, help="which join on this machine, and divide its cores")
    parser.add_argument("--ranks", type=int, default=8, help="for each node")
    parser.add_argument("--state", default="40M", help="for each rank")
    parser.add_argument("--port", type=int, default=17400, help="of the first node")
    parser.add_argument("--seconds", type=float, default=12, help="for how long to count")
    with tempfile.TemporaryDirectory(dir=".") as folder, ExitStack() as stack:
        measure(parser.parse_args(), Path(folder), stack)


if __name__ == "__main__":
    main()
