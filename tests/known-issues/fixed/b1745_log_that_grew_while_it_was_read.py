#!/usr/bin/env python3
"""B1745: redone work gets an appended input as the lost work had it (Q88), and recovery needs nobody (P14).

A script only ever appends to `observations`. The model reads it twice, and one record comes between the second open and its read. Later a node is lost.

`control`: the record comes after the model has closed the file.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import CONTROL, Scene

MODEL = """
at("saved"), read("observations")
with open("observations") as file: at("open"), say(",".join(file.read().split()))
at("lost")
"""
scene = Scene(MODEL, "echo 1 >observations")
scene.save(), scene.step("saved", "open")
CONTROL or scene.script("echo 2 >>observations")
scene.step("open", "lost")
CONTROL and scene.script("echo 2 >>observations")
scene.lose()
scene.goes_on("1" if CONTROL else "1,2")
