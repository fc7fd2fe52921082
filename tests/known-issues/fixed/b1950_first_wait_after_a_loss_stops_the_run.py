#!/usr/bin/env python3
"""B1950: a loss that came before the model's first look at a name must not stop a script that answers only committed work (P20).

`confirm`: request.1 is in the snapshot, and each answer follows `cutline confirm --now`. The lost work has only written hist.1.
`staged`: a script that never asks delivers each file after a commit that follows the redone work.
`control`: no node is lost.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE
from scene import CONTROL, Scene, form

CONFIRMS = form("confirm", "staged") == "confirm"
scene = Scene("""
    def take():
        while not exists("answer"): time.sleep(0.02)
        say(read("answer")); os.remove("answer")
    write("request.1", "1"); at("saved"); write("hist.1", "1"); at("lost"); take()
    write("request.2", "2"); take()""")
confirm = lambda n: scene.script(f"{CUTLINE} confirm --now --dir {scene.job.dir} -- test -e request.{n}")
scene.save()
CONFIRMS and confirm(1)
scene.step("saved", "lost")
CONTROL or scene.lose()
scene.step("saved", "lost"), scene.go("lost"), time.sleep(1)
CONFIRMS or scene.snapshot()
scene.script("echo 1 >next; mv next answer")
scene.job.until((scene.cwd / "request.2").exists)
confirm(2) if CONFIRMS else scene.snapshot()
scene.script("echo 2 >next; mv next answer")
scene.goes_on("1 2")
