#!/usr/bin/env python3
"""B1786, B1787 (Q5, Q16, P21): a passing EIO, which strace gives to the operator's command alone, brings no wrong answer.

`verify`: of a suspended job. `files`: the list of a job that has ended with 0. `control`: traced, with no error.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from scene import CONTROL, Scene, form

scene, trace = Scene('write("history1", "1"); write("history2", "2"); at("saved")'), fresh() / "trace"
scene.save()
if form("verify", "files") == "verify":
    scene.job.ask("suspend"), scene.job.wait()
    words, call, place = ["verify"], "getdents64", f"{scene.cwd}/.cutline-"
else:
    scene.finish() == 0 or void("no end")
    words, call, place = ["files", "--settled"], "statx", "history2"


def ask(*more):
    line = ["strace", "-y", "-o", trace, "-e", f"trace={call}", *more, CUTLINE, *words, "--dir", scene.job.dir]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    return done.returncode, done.stdout.replace(str(scene.cwd), ".")


right = ask()
nth = next(n for n, it in enumerate(trace.read_text().splitlines(), 1) if place in it)
fault = ["-P", scene.cwd / place, "-e", "inject=statx:error=EIO"] if call == "statx" else ["-e", f"inject={call}:error=EIO:when={nth}"]
found = ask() if CONTROL else ask(*fault)
(held if found == right or found[0] == 69 else broken)(f"{found}, and without the error {right}")
