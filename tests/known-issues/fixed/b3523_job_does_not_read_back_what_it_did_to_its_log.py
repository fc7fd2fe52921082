#!/usr/bin/env python3
"""B3523. `cutline run >>run.log`, no fault. A script of the job notes `packed N` in that log, and looks there before it packs.
`rotate`: the model copies the log each month and empties it. `control`: the command prints elsewhere, and the model appends to run.log itself."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import sys

from rig import *

CONTROL = "control" in sys.argv[1:]
def start(options, model, cwd=None, home=None, log="run.log", mode="wb", ranks=2, **files):
    cwd = cwd or fresh()
    for name, text in dict(files, model=model).items():
        (cwd / name).exists() or (cwd / name).write_text(text)
    return Job(f"--local-nodes 2 {options}", f"-n {ranks} sh model", cwd, home, stdout=(cwd / log).open(mode))
text = lambda job, name: (job.cwd / name).read_text() if (job.cwd / name).exists() else ""
ONLY_0 = "[ $OMPI_COMM_WORLD_RANK = 0 ] || exit 0\n"

if "rotate" in sys.argv:
    MODEL, beside, name, wanted = "for n in 1 2 3; do echo month $n; sleep 1; cat run.log >>kept; : >run.log; done\n", "", "kept", "month 1\nmonth 2\nmonth 3\n"
else:
    MODEL, beside, name, wanted = "for n in 1 2 3; do echo data $n >hist.$n; echo closed $n; sleep 1; done\n", "--beside 'exec sh pack'", "all", "data 1\ndata 2\ndata 3\n"
PACK = """trap 'last=yes' TERM
until [ "$last" ]; do
    for n in $(sed -n 's/^closed //p' run.log); do grep -q "packed $n" run.log || { cat hist.$n >>all; echo packed $n >>run.log; }; done
    sleep .2
done
"""
job = start(beside, ONLY_0 + "exec >>run.log\n" * CONTROL + MODEL, log="other.log" if CONTROL else "run.log", mode="ab", pack=PACK)
code = job.wait(60)
(held if code == 0 and text(job, name) == wanted else broken)(f"exit code {code}, {name} is {text(job, name)!r}; {job.said()!r}")
