#!/usr/bin/env python3
"""B450, B452: after a resume, a log has each of the job's lines once.

A script is run, suspended, and run again. It ends with 0.

`two` (B450): its pipeline empties one log and appends to another, which gets the first line twice.
`piped` (B452): it prints a heading through a pipe into the emptied log, which then lacks the first line.
`grown` (B452): likewise without a pipe, where the heading is longer the second time.
`control`: that heading stays the same.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

SCRIPTS = {
    "two": "RUN | tee last.log >>run.log",
    "piped": '{ echo "$1"; until [ -s run.log ]; do sleep 0.01; done; RUN; } | cat >run.log',
    "grown": '{ echo "$1 $2"; RUN; } >run.log',
    "control": '{ echo "$1"; RUN; } >run.log',
}
command = model('for (int n = 1; n <= 2; n++) printf("step %d\\n", n), fflush(stdout), stage(n);')
cwd, state = fresh(), fresh() / "job"
script = SCRIPTS[sys.argv[1]].replace("RUN", f"{CUTLINE} run --dir {state} --interval off --exclude {CUES} {command}")
steps = lambda: [it for it in (cwd / "run.log").read_text().splitlines() if it.startswith("step")]


def start(more):
    line = ["bash", "-o", "pipefail", "-c", script, "script", "the settings of this run", more]
    shell = subprocess.Popen(line, cwd=cwd, stdin=subprocess.DEVNULL, start_new_session=True)
    atexit.register(lambda: shell.poll() is None and os.killpg(shell.pid, signal.SIGKILL))
    return shell


shell = start("")
while not ((cwd / "run.log").exists() and steps()):
    shell.poll() is None or void("nothing was printed")
    time.sleep(0.01)
subprocess.run([CUTLINE, "suspend", "--dir", state], capture_output=True, timeout=60)
shell.wait(60) == 75 or void("no suspension")
go(*range(10))
start("which goes on from the last").wait(60) == 0 or void("the resume has failed")

held("each line is there once") if steps() == ["step 1", "step 2"] else broken(f"exit 0; the log has {steps()}")
