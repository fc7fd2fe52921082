#!/usr/bin/env python3
"""B1972: one `cutline files --settled`, by anybody, lets a second answer pass for the next one (P20).

The model writes request 1, and is lost before it looks for the answer. A script answers each request that it sees, so it answers that one twice.
Before all this, a user has once listed the settled files.

`unasked`: nobody lists them. That is the control, and stops with 65.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Scene

scene = Scene("""
    def ask(number): write("draft", number); os.rename("draft", "request")
    def take():
        while not exists("answer"): time.sleep(0.02)
        say(read("answer")); os.remove("answer")
    at("saved"); ask("1"); at("lost"); take(); at("one"); ask("2"); take()""")
scene.save()
"unasked" in sys.argv or scene.job.ask("files", "--settled")
scene.step("saved", "lost")
scene.lose()
scene.step("saved", "lost"), scene.go("lost"), time.sleep(1)
scene.script("echo 1 >next; mv next answer")
scene.reach("one"), scene.go("one"), time.sleep(1)
scene.snapshot()
scene.script("echo 1 >next; mv next answer")
scene.right_or_stopped("1 2")
