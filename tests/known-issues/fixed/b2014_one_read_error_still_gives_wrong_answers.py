#!/usr/bin/env python3
"""B2014 (Q5, Q16, P21): ONE passing EIO, which strace gives to the operator's command alone, brings no wrong answer about a suspended job.

`verify`, `files`. `control`: traced, with no error.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from scene import CONTROL, Scene, form

scene, trace = Scene('write("history1", "1"); write("history2", "2"); at("saved")'), fresh() / "trace"
scene.save(), scene.job.ask("suspend"), scene.job.wait()
words = ["verify"] if form("verify", "files") == "verify" else ["files", "--settled"]


def ask(*more):
    line = ["strace", "-y", "-o", trace, "-e", "trace=statx", *more, CUTLINE, *words, "--dir", scene.job.dir]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    return done.returncode, done.stdout.replace(str(scene.cwd), ".")


ask()
right = ask()
right[0] == 0 or void(right)
for nth in [n for n, it in enumerate(trace.read_text().splitlines(), 1) if str(scene.cwd) in it]:
    found = ask() if CONTROL else ask("-e", f"inject=statx:error=EIO:when={nth}")
    found == right or found[0] == 69 or broken(f"{found}, and without the error {right}")
held(right)
