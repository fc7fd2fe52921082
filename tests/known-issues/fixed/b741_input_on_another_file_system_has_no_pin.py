#!/usr/bin/env python3
"""B741; P14, P20: a run goes on in the version of an input that it had open, or stops with a cure that works.

The model has an input open that lies on another file system than the journal. After a commit a script replaces it, and a rank is
killed. The run stops with 65, and goes on once the old version is back.

`control`: the input lies on the journal's file system.
"""
import sys, tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

inputs = Path(tempfile.mkdtemp(dir=fresh() if CONTROL else "/dev/shm"))
atexit.register(shutil.rmtree, inputs, ignore_errors=True)
CONTROL or inputs.stat().st_dev != CUES.stat().st_dev or void("there is no second file system")
(inputs / "table").write_text("old\n")
command = model(f'int table = open("{inputs}/table", O_RDONLY); char text[4]; stage(1); write(1, text, read(table, text, 4));')
options = f"--local-nodes 2 --interval off --exclude {CUES} --shared {inputs}"
job = Job(options, command)
reach(job, 1)
snapshot(job)
(inputs / "next").write_text("new\n")
(inputs / "next").rename(inputs / "table")
os.kill(job.rank(0)["pid"], signal.SIGKILL)
job.until(lambda: job.events("restore_finished"))
[code] = finish(job)
if code == 65 and not CONTROL and f"{inputs}/table" in job.said() and "put the version" in job.said():
    (inputs / "table").write_text("old\n")
    job = Job(options, command, job.cwd, job.home)
    [code] = finish(job)

if code == 0 and job.out.read_text() == "old\n":
    held("the run went on in the old version")
(broken if code == 0 or "has been replaced since" in job.said() else void)(f"exit {code}: {job.said().strip().splitlines()[-1][:200]}")
