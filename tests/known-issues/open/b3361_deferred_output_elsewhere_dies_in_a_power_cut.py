#!/usr/bin/env python3
"""B3361. On FUSE, the job defers a command that packs a file into another directory than its own. That runs, and the power is cut.

`named`: the command's words have that directory.
`hidden`: only the script that the command runs has it.
`control`: the same disk and the same power cut, but without FUSE.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from ground import *

server = Server(is_fuse=not CONTROL)
(server.top / "run").mkdir(), (server.top / "archive").mkdir(), os.chdir(server.top / "run")
pack = f"tar cf {server.top}/archive/jan.tar jan && rm jan"
put(TOP / "pack", f"#!/bin/sh\n{pack}")
deferred = TOP / "pack" if "hidden" in sys.argv else f"sh -c '{pack}'"
# The second command begins only when the first counts as done.
calls = f"cutline after-commit -- {deferred}; cutline after-commit -- touch {CUES}/packed"
put(TOP / "model", GATE + f"seq 200000 >jan; {calls}; gate 1; echo feb >feb; gate 2; echo mar >mar")
line = f"cutline run --dir {TOP}/dir --shared . --exclude {CUES} --interval off -n 1 {TOP}/model"
job = Run(line)
reach(1), ask(f"cutline snapshot --dir {TOP}/dir")
until((CUES / "packed").exists, 120) and not os.path.exists("jan") or void("the command has not run")
release(1), reach(2), ask(f"cutline snapshot --dir {TOP}/dir").code and void("no second commit")
job.kill(), time.sleep(6), server.cut_power(), release(2)  # By then ext4 has written the names by itself.
code = ask(line).code
is_whole = ask("tar xOf ../archive/jan.tar jan").out == "".join(f"{i}\n" for i in range(1, 200001))
if code == 0 and not is_whole:
    broken(f"exit code 0, but jan.tar is not whole, and jan is {'there' if os.path.exists('jan') else 'gone'}")
held("jan.tar is whole") if code == 0 else void(f"exit code {code}")
