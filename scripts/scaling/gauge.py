#!/usr/bin/env python3
"""gauge.py: prints what this machine is doing four times a second, as lines of JSON for phases.py.

Each line has the Unix time `t`, and the milliseconds since the last line that went on each thing:
    cpu    user, system (with interrupts), idle, idle while waiting for a disk, and taken by the hypervisor
    by     processor time by the name of the process
    disk   the time in which the busiest disk had work
`mb` has the megabytes that were read from that disk, written to it, received and sent, and `free` those of free memory.
"""

import json
import os
import time
from collections import Counter
from pathlib import Path

PERIOD_S = 0.25
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
KERNEL_THREAD = 0x200000


def processor() -> list[int]:
    user, nice, system, idle, disk, irq, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    return [MS_PER_TICK * it for it in (user + nice, system + irq + soft, idle, disk, stolen)]


def processes(skipped: set[str]) -> dict[str, tuple[str, int]]:
    """The name and the processor time of each. Kernel threads are added to `skipped`, and not read again."""
    found = {}
    for pid in os.listdir("/proc"):
        if pid.isdigit() and pid not in skipped:
            try:
                with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
                    head, _, tail = file.read(1024).rpartition(b")")
            except OSError:
                continue
            fields = tail.split()
            if int(fields[6]) & KERNEL_THREAD:
                skipped.add(pid)
            else:
                found[pid] = head.partition(b"(")[2].decode(), MS_PER_TICK * (int(fields[11]) + int(fields[12]))
    return found


def disks() -> dict[str, list[int]]:
    """For each disk: the milliseconds at work, and the bytes read and written."""
    rows = (line.split() for line in Path("/proc/diskstats").read_text().splitlines())
    return {row[2]: [int(row[12]), 512 * int(row[5]), 512 * int(row[9])] for row in rows if not row[2].startswith(("loop", "dm-"))}


def network() -> list[int]:
    """The bytes received and sent. A tunnel's bytes pass two devices, so only the busiest one counts."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return [max((int(row[column]) for row in rows if row[0] != "lo"), default=0) for column in (1, 9)]


def less(new: list[int], old: list[int]) -> list[int]:
    return [a - b for a, b in zip(new, old)]


def main() -> None:
    skipped: set[str] = set()
    before = processor(), processes(skipped), disks(), network()
    while True:
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
        now = processor(), processes(skipped), disks(), network()
        by: Counter[str] = Counter()
        for pid, (name, used) in now[1].items():
            by[name] += used - before[1].get(pid, (name, 0))[1]
        busy, *moved = max((less(it, before[2].get(name, it)) for name, it in now[2].items()), default=[0, 0, 0])
        free = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0]) >> 10
        megabytes = [round(it / 1e6) for it in moved + less(now[3], before[3])]
        line = {"t": round(time.time(), 2), "cpu": less(now[0], before[0]), "by": +by, "disk": busy, "mb": megabytes, "free": free}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        before = now


if __name__ == "__main__":
    main()
