#!/usr/bin/env python3
"""B1938: on one node, `--once` segments with a --dir each run, as running-again.md says.

The model has once finished here on two nodes, with no --dir. PBS is imitated by its variables, and ssh by a local shell.

`control`: that run had one node.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from stages import CONTROL, CUES, NET, go, model

command, cwd, site = model('append("log", 1);'), fresh(), fresh()
(site / "ssh").write_text('#!/bin/bash\nuntil [[ $1 == 127.* ]]; do shift || exit; done; shift; exec sh -c "$*"\n')
(site / "ssh").chmod(0o755), go(9)


def run(count, options):
    (site / "nodes").write_text("".join(f"{NET}.{it + 1}\n" for it in range(count)))
    line, env = f"{CUTLINE} run {options} --exclude {CUES} {command}", dict(os.environ, PBS_NODEFILE=f"{site}/nodes")
    return subprocess.call(line.split(), cwd=cwd, env=env, stdin=subprocess.DEVNULL, timeout=60)


(run(1, "") if CONTROL else run(2, f"--ssh {site}/ssh")) == 0 or void("the first run has failed")
codes = [run(1, f"--once --dir {it}") for it in "ab"]
(held if codes == [0, 0] and len((cwd / "log").read_text().split()) == 3 else broken)(f"the segments return {codes}")
