#!/usr/bin/env python3
"""B984; P1, P18: a committed snapshot can be resumed.

A job script clears the old links to its forcing with `find . -type l -delete` and links the forcing again, before `cutline run`. The job
is suspended, and the script is submitted again.

`killed`: the job is killed in the place of the suspension, as when the first node dies.
`control`: the script makes its link with `ln -sf` alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import fresh, void
from scene import CONTROL, Scene, form

forcing = fresh() / "forcing"
forcing.write_text("7")
prologue = f"{'true' if CONTROL else 'find . -type l -delete'}; ln -sf {forcing} forcing"
scene = Scene("""
    log = open("result", "a", buffering=1)
    log.write("1\\n")
    at("saved")
    log.write("2\\n")
    at("two")
    log.write(read("forcing"))
    log.close()
""", inputs=prologue)
scene.save()
scene.step("saved", "two")
if form("suspended", "killed") == "killed":
    scene.job.stop()
else:
    scene.job.ask("suspend")
    scene.job.wait(60) == 75 or void(f"no suspension: {scene.last_words()}")
scene.script(prologue)
scene.again()
scene.goes_on("1 2 7")
