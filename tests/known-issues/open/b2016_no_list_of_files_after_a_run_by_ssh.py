#!/usr/bin/env python3
"""B2016 (Q16, Q84): after a run by ssh has ended with 0, `files --settled` lists its output.

`ssh` is a stand-in that runs its command here. `default`: no --dir. `named`: with one. `control`: local nodes.
"""

import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent)]
from cluster import BEAT, CUES, LOAD, sh
from rig import CUTLINE, broken, fresh, held
from scene import CONTROL, form

cwd, ssh, place = fresh(), fresh() / "ssh", f"--dir {fresh()}" * (form("default", "named") == "named")
ssh.write_text('#!/bin/sh\nfor last; do :; done\nexec setsid sh -c "$last"\n'), ssh.chmod(0o755)
Path(BEAT + ".end").touch()
hosts = "" if CONTROL else f"--ssh {ssh} -H 127.0.0.1,127.0.0.2 --shared {cwd} --allow-memory-store"
sh(f"cd {cwd}; {CUTLINE} run {place} {hosts} --exclude {CUES} -n 2 {LOAD} 4 20000 </dev/null")
done = subprocess.run(f"{CUTLINE} files --settled {place}", shell=True, cwd=cwd, capture_output=True, text=True, check=False)
(held if "steps" in done.stdout else broken)(f"exit {done.returncode}: {done.stdout}{done.stderr}")
