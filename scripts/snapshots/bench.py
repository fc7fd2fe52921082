#!/usr/bin/env python3
"""Times snapshots with every core busy, on local nodes or on a modelled network. Several builds take turns.

It needs root, mpicc, ip and tc. At their full size the cases need 32 cores and 128 GB. See docs/reference/benchmarks.md.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from itertools import product
from pathlib import Path

from cases import CASES
from tables import Record, print_tables

HERE = Path(__file__).resolve().parent
# A trial's processes, mounts and devices end with its namespaces. The shell stays, to collect orphans.
APART = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", '"$@"; exit', "sh"]


def build_programs(folder: str) -> None:
    traffic = (HERE.parents[1] / "examples/traffic").glob("*.c")
    subprocess.run(["mpicc", "-O3", "-fopenmp", "-o", f"{folder}/traffic", *traffic], check=True)
    subprocess.run(["cc", "-O3", "-march=native", "-o", f"{folder}/expect", HERE.parent / "scaling/expect.c"], check=True)


def trial(options: argparse.Namespace, case: str, cutline: Path, programs: str) -> Record:
    changes = {name: getattr(options, name) for name in ("nodes", "ranks_per_node", "state_mib") if getattr(options, name)}
    build = subprocess.run([cutline, "--version"], stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
    with tempfile.TemporaryDirectory(prefix="snapshots-", dir=options.dir.resolve()) as folder:
        order = {"case": case, "changes": changes, "snapshots": options.snapshots}
        order |= {"cutline": str(cutline), "programs": programs, "folder": folder}
        done = subprocess.run([*APART, sys.executable, "-B", HERE / "trial.py", json.dumps(order)], stdout=subprocess.PIPE, check=False)
    if done.returncode:
        sys.exit(f"the case {case} failed under {build}")
    figures: Record = json.loads(done.stdout)
    return {"case": " ".join([case, *(f"{name}={value}" for name, value in changes.items())]), "build": build} | figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cutline", nargs="+", type=Path, help="the command of each build")
    parser.add_argument("--case", action="append", choices=CASES, required=True, help="may be given more than once")
    parser.add_argument("--jobs", type=int, default=3, help="for each case and build [3]")
    parser.add_argument("--snapshots", type=int, default=5, help="in each job [5]")
    parser.add_argument("--dir", type=Path, default=Path("/var/tmp"), help="on the disk for local-disk [/var/tmp]")
    parser.add_argument("--record", type=Path, help="append each job's figures to this file, for tables.py")
    for name in "--nodes", "--ranks-per-node", "--state-mib":
        parser.add_argument(name, type=int, help="in place of the case's own")
    options = parser.parse_args()
    records = []
    with tempfile.TemporaryDirectory() as programs:
        build_programs(programs)
        for case, _, cutline in product(options.case, range(options.jobs), options.cutline):
            records.append(trial(options, case, cutline.resolve(), programs))
            if options.record:
                with open(options.record, "a") as file:
                    print(json.dumps(records[-1]), file=file)
    print_tables(records)


if __name__ == "__main__":
    main()
