#!/usr/bin/env python3
"""A resume is killed in the middle of its rollback. `--from 1` must then go back, and the job must end with the right files."""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import lab
import rig

MODEL = lab.python("""
for stage, count in ((1, 10), (2, 400), (3, 400)):
    for n in range(count):
        put(f"field.{n}.new", str(stage), "a"), os.rename(f"field.{n}.new", f"field.{n}")
    gate(stage)
""")
OPTIONS = f"--interval off --keep 2 --exclude {lab.GATES}"


def run(options="", *places):
    return rig.Job(f"{OPTIONS} {options}", f"-n 1 {MODEL}", *places)


lab.allow(0)
job = run()
for stage in 1, 2, 3:
    lab.allow(stage), job.until((lab.GATES / f"at.{stage}").exists, 120) or rig.void(job.said()[-300:])
    stage == 3 or job.ask("snapshot").returncode == 0 or rig.void("no snapshot")
job.process.send_signal(signal.SIGINT), job.wait(60)

lost = {it: it.stat().st_ino for it in sorted(job.cwd.glob("field.*"))[::20]}
lab.allow(1)
job = run("", job.cwd, job.home)


def is_untouched(path):
    try:
        return path.stat().st_ino == lost[path]
    except FileNotFoundError:
        return False


while job.process.poll() is None and all(map(is_untouched, lost)):
    time.sleep(0.001)
lab.everybody(signal.SIGSTOP)
while lab.everybody(signal.SIGKILL):
    job.process.poll(), time.sleep(0.02)

lab.allow(9)
job = run("--from 1", job.cwd, job.home)
code, texts = job.wait(120), [it.read_text() for it in job.cwd.glob("field.*")]
(rig.held if (code, texts) == (0, ["3"] * 400) else rig.broken)(f"exit code {code}: {job.said()[-300:]}")
