#!/usr/bin/env python3
"""B491; P14, P16: a machine that thaws joins its job again.

A spare is frozen and given up. The job is suspended into its archive, and resumed on the other machines. Then the spare thaws, takes the
resumed job for another run, and returns 65. The job goes on without it.

`control`: the job is not suspended.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

command, cwd, archive = model("stage(1);"), fresh(), fresh()


def start(number, home=None):
    return machine(number, f"--nodes 2 --spares 1 --shared {cwd} --archive {archive}", command, cwd, home, start_new_session=True)


def signal_machine(job, number):
    """Signals every process in the session of its command."""
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.getsid(int(process.name)) == job.process.pid:
                os.kill(int(process.name), number)


def has_noted(kind, since):
    return any(it["node"] == spare.name and it["time"] > since for it in events(pair, kind))


pair = [start(1), start(2)]
reach(pair[0], 1)
spare = start(3)
spare.until(lambda: has_noted("node_up", 0)) or void("the spare has not joined")
snapshot(pair[0])
atexit.register(lambda: spare.process.poll() is None and signal_machine(spare, signal.SIGKILL))
signal_machine(spare, signal.SIGSTOP)
pair[0].until(lambda: has_noted("node_lost", 0)) or void("the spare has not been given up")
if not CONTROL:
    pair[0].ask("suspend")
    [it.wait(60) for it in pair] == [75, 75] or void(f"no suspension: {pair[0].said()[-300:]}")
    pair = [start(number, it.home) for number, it in enumerate(pair, 1)]
    pair[0].until(lambda: events(pair, "restore_finished")) or void(f"no resume: {pair[0].said()[-300:]}")
now = time.time()
signal_machine(spare, signal.SIGCONT)
spare.until(lambda: has_noted("node_up", now), 20)
codes = finish(*pair, spare)

if codes == [0, 0, 65] and "another `cutline run` has taken over" in spare.said():
    broken("the thawed spare returns 65, saying that another `cutline run` has taken over")
held("the spare has joined again") if codes == [0, 0, 0] else void(f"exit {codes}: {spare.said()[-300:]}")
