#!/usr/bin/env python3
"""B856; Q8, P12: the same command resumes an unfinished job or says why it cannot, and never starts anew among its files.

A job on one machine with no archive is suspended. The same command is given with an empty `--dir`, and one more variable. It passes for
another member of an ensemble, starts from the beginning with a warning, appends to the old output, and returns 0.

`control`: the variables are the same.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd = model('append("log", 1); stage(1); append("log", 2);'), fresh()
options = f"--local-nodes 2 --interval off --exclude {CUES}"
job = Job(options, command, cwd)
reach(job, 1)
job.ask("suspend")
job.wait(60) == 75 or void(f"the job was not suspended: {job.said()[-300:]}")
job = Job(options, command, cwd, env=os.environ if CONTROL else dict(os.environ, MEMBER="2"))
[code], log = finish(job), (cwd / "log").read_text().split()

(held if code in (2, 65) and log == ["1"] else broken if code == 0 else void)(f"exit {code}, and the log has {log}: {job.said()[-200:]!r}")
