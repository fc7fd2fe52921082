#!/usr/bin/env python3
"""Two members of an ensemble read one input that has not been hashed yet. One runs while the other is suspended.

Its snapshot pins the file with a hard link, and its end removes that. The other member is then refused as if somebody had
written the file.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cues, forcing = fresh(), fresh() / "forcing"
subprocess.run(["truncate", "-s", "4T", forcing], check=True)


def member(name, **places):
    script = f"exec 4<{forcing}; echo open; until [ -e {cues}/{name} ]; do sleep 0.02; done"
    return Job(f"--interval off --exclude {cues}", f"-n 1 bash -c {shlex.quote(script)}", **places)


def saved(job):
    if not job.until(job.out.read_text) or job.ask("snapshot").returncode:
        void(f"no snapshot: {job.said()[-300:]}")
    return job


first = saved(member("first"))
first.process.terminate()
if first.wait() != 75:
    void(f"no suspension: {first.said()[-300:]}")
second = saved(member("second"))
for name in ("first", "second"):
    (cues / name).touch()
if second.wait() != 0:
    void(f"the second member failed: {second.said()[-300:]}")
again = member("first", cwd=first.cwd, home=first.home)
if again.wait() == 0:
    held("the first member went on")
broken(again.said().strip().splitlines()[-1][:200])
