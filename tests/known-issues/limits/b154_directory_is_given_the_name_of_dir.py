#!/usr/bin/env python3
"""B154: cutline removes nothing of the user's.

A colleague gives the name of --dir to a private directory of the user's, which has a file called `lock`. A job that is started with --fresh removes
what that has in `logs`. The user makes the rename here, which the job cannot tell.

`control`: nothing is renamed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

home = fresh()
thesis = home / "thesis"
thesis.mkdir(0o700), (thesis / "lock").touch(), (thesis / "logs").mkdir(), (thesis / "logs/chapter").write_text("years of work")
if not CONTROL:
    thesis = thesis.rename(home / "job")
[code] = finish(job := Job(f"--fresh --exclude {CUES}", model(""), home=home))
held("the file is there") if (thesis / "logs/chapter").exists() else broken(f"exit {code}; the user's logs/chapter has been removed")
