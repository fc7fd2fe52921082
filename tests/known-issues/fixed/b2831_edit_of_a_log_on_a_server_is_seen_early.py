#!/usr/bin/env python3
"""B2831; P19: redone work does not see a change that a script made in answer to later work.

On a file server the model appends to a log and reads it back. A script sees step 2, and edits the log's first bytes. A node is lost
after step 3. bindfs stands in for the server.

`control`: no node is lost.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from scene import CONTROL, Scene, file_server

cwd = file_server()
scene = Scene("""
    write("log", "aaaa")
    at("saved")
    for step in "1234":
        write("log", step, "a")
        say(read("log")[:2])
        at(step)
""", options=f"--shared {cwd} --allow-memory-store", cwd=cwd)
scene.save()
scene.step("saved", "1"), scene.step("1", "2")
scene.script("sleep 0.05; printf XX | dd of=log conv=notrunc status=none")
scene.step("2", "3")
CONTROL or scene.lose()
scene.right_or_stopped("aa aa XX XX", "aa aa aa XX", "aa aa aa aa")
