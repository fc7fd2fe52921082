#!/usr/bin/env python3
"""`doctor` passes a --dir that everybody can write in, and `run` refuses it.

control: the directory is private.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from stages import CONTROL, CUTLINE, broken, fresh, held, void

place = fresh()
place.chmod(0o700 if CONTROL else 0o1777)


def ask(command, *words):
    line = [CUTLINE, command, "--dir", place, *words]
    return subprocess.run(line, cwd=fresh(), capture_output=True, text=True, timeout=40, check=False)


doctor, run = ask("doctor"), ask("run", "-n", "1", "true")
if doctor.returncode == 0 and run.returncode == 2:
    broken(f"doctor has passed it, but: {run.stderr.strip()}")
if doctor.returncode and str(place) not in doctor.stdout + doctor.stderr:
    void(f"doctor has another objection: {doctor.stdout[-300:]}")
held(f"doctor returns {doctor.returncode}, and run {run.returncode}")
