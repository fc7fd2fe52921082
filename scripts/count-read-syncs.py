#!/usr/bin/env python3
"""Usage: count-read-syncs.py CUTLINE [LOAD]...

Runs one rank that uses paths in several ways, and prints the syncs that its journal gets, less those of a rank that does
nothing. They are counted under strace. The time is that of a second run, without it.
"""
import re
import subprocess
import sys
import tempfile
from pathlib import Path

LOADS = {
    "absent": "for n in range(2000): os.path.exists(f'in/absent{n}')",
    "inputs": "for n in range(2000): open(f'in/{n}').close()",
    "again": "for n in range(20_000): os.stat(f'in/{n % 2000}')",
    "poll": "for n in range(2000): os.path.exists('STOP'), time.sleep(0.01)",
    "steer": "for n in range(2000): open('in/0').close(), time.sleep(0.01)",
}


def run(cutline: str, load: str, is_traced: bool) -> tuple[int, float]:
    with tempfile.TemporaryDirectory() as top:
        work, trace = Path(top, "work"), Path(top, "trace")
        (work / "in").mkdir(parents=True)
        for number in range(2000):
            (work / "in" / str(number)).write_text("x" * 4096)
        trace.touch()
        tracer = ["strace", "-fyqq", "-e", "trace=fsync,fdatasync", "-o", str(trace)] if is_traced else []
        model = f"import os, time\nstart = time.time()\n{load}\nprint(time.time() - start)"
        options = ["--dir", f"{top}/state", "--local-nodes", "2", "--interval", "off", "-n", "1"]
        command = [*tracer, cutline, "run", *options, "/usr/bin/python3", "-Ic", model]
        printed = subprocess.run(command, cwd=work, check=True, capture_output=True, text=True).stdout
        return len(re.findall(r"sync\(\d+<[^>]*/(?:epoch|incarnation)\.\d", trace.read_text())), float(printed)


def main() -> None:
    cutline = str(Path(sys.argv[1]).resolve())
    idle, _ = run(cutline, "pass", True)
    print(f"idle: {idle} syncs")
    for name in sys.argv[2:] or LOADS:
        syncs, seconds = run(cutline, LOADS[name], True)[0], run(cutline, LOADS[name], False)[1]
        print(f"{name}: {syncs - idle} syncs, {seconds:.2f} s")


if __name__ == "__main__":
    main()
