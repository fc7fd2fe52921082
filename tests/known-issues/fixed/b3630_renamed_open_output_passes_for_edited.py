#!/usr/bin/env python3
"""B3630: a job that is alone goes on, although it has renamed an output that had been at rest since the snapshot.

A mount of memory passes for NFS, whose stamps are believed.

`touched`: a script touches the file at its next rest. That stops the run, and must not lose it.
`control`: no node is lost.
"""

import atexit
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import rig
from scene import CONTROL, Scene, form, own_mounts, shell

MODEL = """
fd = os.open("a", os.O_RDWR | os.O_CREAT); os.write(fd, b"1"); at("saved")
os.write(fd, b"2"); os.rename("a", "b"); os.write(fd, b"3"); at("written")
"""
IS_TOUCHED = form("alone", "touched") == "touched"


def await_rests(count):
    size = lambda: sum(it.stat().st_size for it in cwd.glob(".cutline-*/receipts.1.*/*/rests"))
    scene.job.until(lambda: size() >= 128 * count) or rig.void("the file has not come to rest")


own_mounts()
cwd, command = rig.fresh(), rig.fresh() / "cutline"
shell(f"mount -t tmpfs none {cwd}")
atexit.register(subprocess.call, ["umount", "-l", cwd])
watcher = rig.build(Path(__file__).resolve().parents[2] / "programs/files/other_kind.c", flags="-w")
command.write_text(f'#!/bin/sh\n[ "$1" = run ] && exec {watcher} 6969 {cwd} /dev/null {rig.CUTLINE} "$@"\nexec {rig.CUTLINE} "$@"\n')
command.chmod(0o755)
rig.CUTLINE = str(command)
scene = Scene(MODEL, options=f"--shared {cwd}", cwd=cwd)
scene.save()
await_rests(1)
scene.step("saved", "written")
if IS_TOUCHED:
    await_rests(2), scene.script("touch b")
CONTROL or scene.lose()
if IS_TOUCHED and not CONTROL:
    scene.finish() == 65 or rig.broken(f"no stop: {scene.last_words()}")
    scene.script("touch b"), scene.again("--if-taken redo")
scene.goes_on("123", found=(cwd / "b").read_text)
