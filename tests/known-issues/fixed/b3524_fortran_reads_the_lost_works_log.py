#!/usr/bin/env python3
"""B3524. A Fortran helper reads run.log by a plain open(status="old"), which is O_RDWR. After a loss it meets the lost line `closed`, and half a file is packed.
`control`: action="read"."""
import os
import sys

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import subprocess
import sys
import time

from rig import *

CONTROL = "control" in sys.argv[1:]
def start(options, model, cwd=None, home=None, log="run.log", mode="wb", ranks=2, **files):
    cwd = cwd or fresh()
    for name, text in dict(files, model=model).items():
        (cwd / name).exists() or (cwd / name).write_text(text)
    return Job(f"--local-nodes 2 {options}", f"-n {ranks} sh model", cwd, home, stdout=(cwd / log).open(mode))
text = lambda job, name: (job.cwd / name).read_text() if (job.cwd / name).exists() else ""
ONLY_0 = "[ $OMPI_COMM_WORLD_RANK = 0 ] || exit 0\n"

gate, cwd = fresh(), fresh()
(gate / "has.f90").write_text(f"""character(80) l
open(10, file='run.log', status='old'{", action='read'" * CONTROL})
do
  read(10, '(a)', end=9) l
  if (l == 'closed') stop
end do
9 call exit(1)
end
""")
subprocess.check_call(["gfortran", "-o", cwd / "has", gate / "has.f90"])
MODEL = f"""[ $OMPI_COMM_WORLD_RANK = 1 ] || exit 0
echo first >hist; echo began; until [ -e {gate}/1 ]; do sleep .1; done
echo second >>hist; echo closed; until [ -e {gate}/2 ]; do sleep .1; done
"""
job = start(f"--spares 1 --interval off --exclude {gate} --beside 'sh pack'", MODEL, cwd, pack="until ./has; do sleep .2; done; cp hist packed\n")
job.until(lambda: text(job, "run.log")) or void(job.said())
time.sleep(1), job.ask("snapshot"), job.nth("snapshot_committed")
(gate / "1").touch()
job.until(lambda: text(job, "packed")) or void(job.said())
(gate / "1").unlink()
job.destroy(job.rank(1)["node"])
job.until(lambda: job.events("restore_finished")), time.sleep(4)
(gate / "1").touch(), time.sleep(3), (gate / "2").touch()
code = job.wait(60)
print("\n".join(it[:300] for it in job.said().splitlines()))
(held if code == 65 or (code == 0 and text(job, "packed") == "first\nsecond\n") else broken)(f"exit code {code}, packed is {text(job, 'packed')!r}, run.log {text(job, 'run.log')!r}")
