#!/usr/bin/env python3
"""B1787: `files --settled` never returns 0 without an output at which every look has failed for a time.

strace gives the errors to the nodes at the `end`, or at the end for an `older` file; or to the `command` while the job runs.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from scene import Scene, form

moment = form("end", "older", "command")
scene, trace = Scene('write("history1", "1"); write("history2", "2"); at("written")'), fresh() / "trace"
failing = ["strace", "-f", "-o", trace, "-P", scene.cwd / "history2", "-e", "trace=statx", "-e", "inject=statx:error=EIO"]
ask = [CUTLINE, "files", "--settled", "--dir", scene.job.dir]
scene.save("written") if moment in ("older", "command") else scene.reach("written")
if moment == "command":
    ask = failing + ask
else:
    nodes = [f"-p{it['pid']}" for it in scene.job.events("node_up")]
    tracer = subprocess.Popen([*failing, *nodes], stderr=subprocess.PIPE, text=True)
    all("attached" in tracer.stderr.readline() for _ in nodes) or void("the nodes cannot be traced")
    code = scene.finish()
    tracer.terminate(), tracer.communicate()
    code == 0 or broken(f"the job has stopped: {scene.last_words()}")
done = subprocess.run(ask, capture_output=True, text=True, check=False)
"INJECTED" in trace.read_text() or void("no look has failed")
names = [Path(it).name for it in done.stdout.split()]
is_refused = moment in ("end", "command") and done.returncode != 0 and not names
is_whole = done.returncode == 0 and names == ["history1", "history2"]
(held if is_whole or is_refused else broken)(f"exit {done.returncode} with {names} {done.stderr.strip()}")
