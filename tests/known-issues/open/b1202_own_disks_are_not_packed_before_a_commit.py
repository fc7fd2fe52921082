#!/usr/bin/env python3
"""B1202: with `--pack` a job goes on without a spare, also before its first commit.

Each of three machines has a working directory of its own. One machine is lost before any commit.

`control`: they share the working directory.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import broken, fresh, held, void
from stages import CONTROL, await_ledger, events, go, machine, model, reach

command, shared, jobs = model("stage(1);").replace("-n 2", "-n 3"), fresh(), []
for number in 1, 2, 3:
    cwd = shared if CONTROL else fresh()
    options = f"--nodes 3 --pack --wait 15s {f'--shared {shared}' * CONTROL}"
    jobs.append(machine(number, options, command, cwd, seeds=(1, 2, 3)))
reach(jobs[0], 1)
await_ledger(jobs[0])
coordinator = events(jobs, "coordinator_elected")[-1]["node"]
lost = next(it for it in jobs if it.name != coordinator)
survivor = next(it for it in jobs if it.name == coordinator)
lost.stop()
survivor.until(lambda: events(jobs, "node_lost"), 30) or void(
    "the loss was not noticed"
)
go(1, 9)
code = survivor.wait(35)
last_words = survivor.said().strip().rpartition("\n")[2]
{0: held, 69: broken}.get(code, void)(f"exit {code}: {last_words}")
