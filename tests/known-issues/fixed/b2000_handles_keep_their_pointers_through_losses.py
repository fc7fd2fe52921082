#!/usr/bin/env python3
"""B2000: handles of one file have a shared pointer each, whether they were opened before a restore or after it."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from scene import Scene

MODEL = """
def handle(): return MPI.File.Open(MPI.COMM_SELF, "input")
def take(*files):
    for file in files: file.Read_shared(byte := bytearray(1)), say(byte.decode())
pid = os.getpid()
take(first := handle(), first)
take(second := handle(), first)
at("saved")
first.Close()
take(third := handle(), second, third)
take(fourth := handle(), second, third)
at("used")
second.Close(), third.Close(), fourth.Close()
say(pid == os.getpid()), say(glob.glob("input?*"))
"""
scene = Scene(MODEL, "echo abcdef >input", nodes="--local-nodes 3 --spares 2", ranks=3)
scene.save()
for _ in range(2):
    scene.step("saved", "used")
    scene.lose()
    scene.save()
scene.goes_on("a b a c a b b a c c True []")
