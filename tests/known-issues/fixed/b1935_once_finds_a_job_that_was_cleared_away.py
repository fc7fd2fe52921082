#!/usr/bin/env python3
"""B1935; P19: after `rm -r .cutline` and the output, an array's `--once` task runs, as in 882756b8. PBS is imitated by its variables.

`control`: it is no task of an array.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held
from stages import CONTROL, CUES, go, model

command, cwd = model('append("log", 1);'), fresh()
(cwd / "nodes").write_text("localhost\n"), go(9)
env = dict(os.environ, PBS_NODEFILE=f"{cwd}/nodes", **{} if CONTROL else {"PBS_ARRAY_INDEX": "1"})
line = f"rm -rf .cutline 1; mkdir 1; {CUTLINE} run --once --exclude {CUES} --wdir 1 {command}"
codes = [subprocess.call(line, shell=True, cwd=cwd, env=env, stdin=subprocess.DEVNULL) for _ in range(2)]
(held if (cwd / "1/log").exists() or codes[1] else broken)(f"exits {codes}, and the files are {os.listdir(cwd / '1')}")
