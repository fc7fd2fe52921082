#!/usr/bin/env python3
"""B971; Q16, Q17: after exit code 0 the journal is gone, and the output is listed as settled.

All machines of a cluster die when the ledger has the job's end, and none has it in its own record yet: `strace` holds those writes up.
The same command returns 0 everywhere, but the journal stays in the working directory, and no machine has a list for `files --settled`.

`control`: the writes are not held up, and the job ends undisturbed.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd, homes, command = fresh(), [fresh() for _ in range(3)], model('append("out", 1); stage(1); append("out", 2);')
start = lambda: [machine(n, f"--nodes 2 --spares 1 --shared {cwd} --once", command, cwd, it, (1, 2, 3)) for n, it in enumerate(homes, 1)]
jobs = start()
reach(jobs[0], 1)
await_ledger(jobs[0])
snapshot(jobs[0])
tracers = []
for job in [] if CONTROL else jobs:
    paths = [f"-P{it}/record.new" for it in (job.dir / "nodes").iterdir()]
    line = ["strace", "-f", "-o/dev/null", f"-p{job.process.pid}", *paths, "-etrace=write", "-einject=write:delay_enter=60s"]
    tracers.append(subprocess.Popen(line, stderr=subprocess.PIPE))
    b"attached" in tracers[-1].stderr.readline() or void("cannot trace")
go(*range(10))
finish(*jobs) if CONTROL else jobs[0].until(lambda: events(jobs, "job_finished"), 5)
for job in [] if CONTROL else jobs:
    os.killpg(job.process.pid, signal.SIGKILL)
for it in tracers:
    it.kill(), it.wait()
[job.wait() for job in jobs]
time.sleep(1)
jobs = start()
finish(*jobs) == [0, 0, 0] and (cwd / "out").read_text() == "1\n2\n" or void(f"the job has not ended well: {jobs[0].said()[-300:]}")
left, listed = [it.name for it in cwd.glob(".cutline*")], any(job.ask("files", "--settled").stdout for job in jobs)
(held if listed and not left else broken)(f"exit code 0; left over: {left}; the output is {'' if listed else 'not '}listed")
