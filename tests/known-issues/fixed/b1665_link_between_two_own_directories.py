#!/usr/bin/env python3
"""B1665: a job links a file from one `--local` directory into another, and writes on. The next loss would end that run.

So the write must be refused at once, with a cure that works.

`reads`: it only reads the file, and goes on through a loss.
"""

import os
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Scene, broken, form

FORM = form("writes", "reads")
MODEL = f"""
at("saved")
os.link("a/x", "b/x")
if {FORM == "writes"}: write("a/x", "2 ", "a")
at("written")
say(read("b/x"))
"""
scene = Scene(MODEL, "mkdir a b; echo 1 >a/x", "--local a --local b")
scene.save()
if FORM == "writes":
    scene.redo("saved", "written") and broken("the write has gone ahead")
    (scene.job.wait() == 2 and "--local directory above both" in scene.job.said()) or broken(scene.last_words())
    scene.hold_all()
    scene.script("rm b/x")
    scene.options = scene.options.replace("--local a --local b", "--local .")
    scene.again("--fresh")
    scene.save()
scene.step("saved", "written")
os.kill(scene.job.rank(0)["pid"], signal.SIGKILL)
scene.job.nth("restore_finished")
scene.goes_on("1,2" if FORM == "writes" else "1")
