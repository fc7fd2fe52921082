#!/usr/bin/env python3
"""B20: after exit code 0, `cutline files --settled` lists the job's output on every machine that ran ranks.

One of two hosts is held up just as the job ends, until the other has stopped waiting and has removed the journal. It then has no list.
It is not the coordinator, which might be stopped before it has told the other of the end. This needs a debug build, to stop the host at that point.

`control`: it is let go at once.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from stages import *

cwd, traps = fresh(), {1: fresh(), 2: fresh()}
command = f"-n 2 bash -c 'echo 1 >result$PMI_RANK; until [ -e {CUES}/go1 ]; do sleep 0.02; done'"
jobs = [machine(number, f"--nodes 2 --shared {cwd}", command, cwd, env={**os.environ, "CUTLINE_TRAPS": str(it)}, start_new_session=True) for number, it in traps.items()]
jobs[0].until(lambda: len(events(jobs, "rank_started")) == 2) or void(f"no start: {jobs[0].said()[-300:]}")
other, slow = jobs if jobs[0].name == events(jobs, "coordinator_elected")[-1]["node"] else jobs[::-1]
(traps[jobs.index(slow) + 1] / "clearing_up").touch()
go(1)
slow.until(lambda: Path(f"/proc/{slow.process.pid}/stat").read_text().rsplit(") ")[1][0] == "T") or void(f"no host was stopped: {slow.said()[-300:]}")
CONTROL or other.wait(60)
os.killpg(slow.process.pid, signal.SIGCONT)
[slow.wait(60), other.wait(60)] == [0, 0] or void(f"the job has not ended with 0: {slow.said()[-300:]}")
listed = slow.ask("files", "--settled")
held("it has the list") if "result0" in listed.stdout else broken(listed.stderr.strip()[-200:])
