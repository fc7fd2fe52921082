#!/usr/bin/env python3
"""B1912: a job that is alone on a file server goes on after a loss.

The model reads 60 tables as it starts. At each step it renames its next input to `current`, reads it, appends to it and reads it again.
A node is lost, and a commit comes in the redone work.

`control`: there is no such commit.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene, file_server

MODEL = """
tables, seen = [read(f"in/table{it}") for it in range(60)], []
for step in range(6):
    os.rename(f"in/{step}", "current"); read("current")
    write("current", "x", "a"); seen.append(read("current"))
    at(f"s{step}")
say(" ".join(seen))
"""
cwd = file_server()
INPUTS = "mkdir in; for n in {0..5} table{0..59}; do echo $n >in/$n; done"
scene = Scene(MODEL, INPUTS, f"--shared {cwd}", cwd)
scene.go("s0"), scene.save("s1")
scene.go("s1"), scene.step("s2", "s3")
scene.lose(), time.sleep(1)
scene.step("s1", "s2")
CONTROL or scene.snapshot()
scene.goes_on("0,x 1,x 2,x 3,x 4,x 5,x")
