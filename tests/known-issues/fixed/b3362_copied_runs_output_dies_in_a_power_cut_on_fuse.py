#!/usr/bin/env python3
"""B3362. A suspended run is copied onto FUSE, and resumed there. A new snapshot commits, and the power is cut.

The resumed job ends with 0, but the output from before the copy had never been synced, and is empty.
`control` has the same disk and the same power cut, but without FUSE.
"""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from ground import *

server = Server(is_fuse=not CONTROL)
put(TOP / "model", GATE + "seq 200000 >jan; gate 1; echo feb >feb; gate 2; echo mar >mar")
line = lambda name: f"cutline run --dir {TOP}/{name} --archive {TOP}/{name}.archive --shared . --exclude {CUES} --interval off -n 1 {TOP}/model"
job = Run(line("first"))
reach(1), ask(f"cutline suspend --dir {TOP}/first"), job.wait().code == 75 or void("no suspension")
ask(f"cp -a . {server.top}/run && cp -a {TOP}/first.archive {TOP}/second.archive && mv {TOP}/w {TOP}/w.0"), os.chdir(server.top / "run"), release(1)
job = Run(line("second"))
job.nth("restore_finished"), reach(2), ask(f"cutline snapshot --dir {TOP}/second").code and void("no commit in the copy")
job.nth("snapshot_archived"), job.kill(), server.cut_power(), release(2)
code = ask(line("second")).code
print(ask("ls -l").out)
if code == 0 and read("jan") != "".join(f"{i}\n" for i in range(1, 200001)):
    broken(f"exit code 0, but jan has {len(read('jan'))} of 1288895 bytes")
held("jan is whole") if code == 0 else void(f"exit code {code}")
