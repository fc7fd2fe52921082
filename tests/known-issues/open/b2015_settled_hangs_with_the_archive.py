#!/usr/bin/env python3
"""B2015 (P22, Q35): beside a job whose archive hangs, `files --settled` answers, fails, or says what it waits for.

`control`: the archive does not hang.
"""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
import atexit
import os
import signal
import time

from rig import broken, fresh, held
from scene import CONTROL, Scene, own_mounts

own_mounts()
place = fresh()
server = subprocess.Popen(["bindfs", "-f", "-o", "attr_timeout=0,entry_timeout=0", fresh(), place], start_new_session=True)
atexit.register(subprocess.call, ["umount", "-l", place])
while not os.path.ismount(place):
    time.sleep(0.05)
scene = Scene('write("history1", "1"); at("saved")', options=f"--archive {place}/archive --rank-timeout 8s")
atexit.register(server.kill)
scene.save(), scene.job.nth("snapshot_archived")
CONTROL or server.send_signal(signal.SIGSTOP)
try:
    held(scene.job.ask("files", "--settled", timeout=70).returncode)
except subprocess.TimeoutExpired as late:
    (held if late.stderr else broken)(f"no answer in 70 s, and it has said {late.stderr}")
