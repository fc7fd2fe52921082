#!/usr/bin/env python3
"""B20: after exit code 0, `cutline files --settled` lists the job's output on every machine that ran ranks.

One of two hosts is held up just as the job ends, until the other has stopped waiting and has removed the journal. It then has no list.
This needs a debug build, to stop the host at that point.

`control`: it is let go at once.
"""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cwd, traps, key = fresh(), fresh(), fresh() / "key"
subprocess.run([CUTLINE, "key", key], check=True, capture_output=True)
(traps / "clearing_up").touch()
names = [f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}.{it}:{17000 + os.getpid() % 2000}" for it in (1, 2)]
options = f"--nodes 2 --join {','.join(names)} --key {key} --shared {cwd} --interval off"
environment = {**os.environ, "HOME": str(fresh()), "CUTLINE_TRAPS": str(traps)}
jobs = [Job(f"{options} --listen {it}", "-n 2 bash -c 'echo 1 >result$PMI_RANK'", cwd, env=environment, start_new_session=True) for it in names]
trap = jobs[0].until(lambda: list(traps.glob("clearing_up.*"))) or void(f"no host was stopped: {jobs[0].said()[-300:]}")
slow, other = jobs if trap[0].name.endswith(names[0]) else jobs[::-1]
slow.until(lambda: Path(f"/proc/{slow.process.pid}/stat").read_text().rsplit(") ")[1][0] == "T")
"control" in sys.argv or other.wait(60)
os.killpg(slow.process.pid, signal.SIGCONT)
[slow.wait(60), other.wait(60)] == [0, 0] or void(f"the job has not ended with 0: {slow.said()[-300:]}")
listed = slow.ask("files", "--settled")
held("it has the list") if "result0" in listed.stdout else broken(listed.stderr.strip()[-200:])
