#!/usr/bin/env python3
"""B1760: under CIME, `./case.submit` resumes a run that was suspended.

Before each submission CIME removes RUNDIR/timing and makes timing/checkpoints anew (`_pre_run_check` in CIME/case/case_run.py).
The model writes a profile there as it goes. Here it is suspended after the first, while it writes its log.

`control`: the directory is left alone.
"""

import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import CUTLINE, broken, fresh, held, void
from stages import CONTROL, CUES, go, model

prefix, run = Path(CUTLINE).resolve().parent.parent, fresh()
recipe = next(prefix.rglob("cime-mpirun"), None) or Path(__file__).resolve().parents[3] / "examples/cime/cime-mpirun"
command = model(
    'append("history", 1); append("timing/checkpoints/model_timing_1", 1);'
    f'FILE *log = fopen("med.log", "w"); while (access("{CUES}/go1", F_OK)) fputs("step ", log), fflush(log), usleep(2000);'
    'append("history", 2); append("timing/checkpoints/model_timing_2", 2);'
)
os.environ["PATH"] = f"{Path(CUTLINE).parent}:{os.environ['PATH']}"


def submit(lid):
    script = f"""{'' if CONTROL else 'rm -rf timing'}
        mkdir -p timing/checkpoints
        echo "logfile = med.log.{lid}" >nuopc.runconfig
        [ -e med.log ] || {{ timeout 60 sh -c "until [ -s med.log ]; do sleep 0.1; done"; cutline suspend; }} &
        LID={lid} sh {recipe} --interval off --exclude {CUES} {command} >>cesm.log.{lid} 2>&1"""
    return subprocess.call(script, shell=True, cwd=run, stdin=subprocess.DEVNULL, timeout=90)


submit("270109-100000") == 75 and (run / "med.log").exists() or void("no suspension")
go(*range(10))
codes = [submit("270109-110000")]
codes += [submit("270109-120000")] if codes[0] else []
if codes == [0] and (run / "history").read_text().split() == ["1", "2"]:
    held("the run has resumed")
broken(f"exit {codes}: {(run / 'cesm.log.270109-110000').read_text().strip().splitlines()[-1]}")
