#!/usr/bin/env python3
"""B1937: a program with AddressSanitizer is refused at its start, and with the cure that is named it survives a loss."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Job, broken, build, held
from stages import CUES, FRAME, finish, reach

MODEL = 'static void model(void) { append("log", 1); stage(1); append("log", 2); }'
command = f"-n 2 {build(FRAME + MODEL, flags='-w -fsanitize=address -static-libasan')}"
options = f"--interval off --local-nodes 2 --spares 1 --exclude {CUES}"
job = Job(options, command)
if job.until((CUES / "at1").exists) or job.wait() != 2 or "add detect_leaks=0 to ASAN_OPTIONS" not in job.said():
    broken(f"it was not refused: {job.said()[-200:]!r}")
job = Job(f"{options} -x ASAN_OPTIONS=detect_leaks=0", command)
reach(job, 1)
job.ask("snapshot").returncode == 0 or broken(f"it was not saved: {job.said()[-200:]!r}")
job.destroy(job.rank(0)["node"])
job.nth("restore_finished")
outcome = finish(job), (job.cwd / "log").read_text()
(held if outcome == ([0], "1\n2\n") else broken)(f"exit code and log: {outcome}")
