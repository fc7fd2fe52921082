#!/usr/bin/env python3
"""B453; P14: the same command resumes a job that has lost one disk.

A Slurm step on two nodes with no archive is killed after a commit, and one node loses its directory. In the next step the other node takes
over the old step's key and port, which the first cannot know. They never meet, and both return 69. Slurm is only its variables here.

`control`: both directories stay.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CONTROL = "control" in sys.argv[1:]
cues, cwd, home, tools = fresh(), fresh(), fresh(), fresh()
(cues / "model.sh").write_text(f"echo began >>log.$PMI_RANK; until [ -e {cues}/go ]; do sleep 0.05; done")
for tool in "squeue", "scontrol":
    (tools / tool).symlink_to(shutil.which("false"))
hosts = [f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}.{n}" for n in (1, 2)]


def step(number, options, homes):
    slurm = dict(SLURM_JOB_ID=str(os.getpid()), SLURM_STEP_ID=str(number), SLURM_STEP_NODELIST=",".join(hosts))
    env = {**os.environ, **slurm, "HOME": str(home), "PATH": f"{tools}:{os.environ['PATH']}"}
    options, command = f"--shared . --interval off --exclude {cues} {options}", f"-n 2 bash {cues}/model.sh"
    return [Job(options, command, cwd, it, env={**env, "SLURMD_NODENAME": host}) for host, it in zip(hosts, homes)]


first = step(0, "", [None, None])
first[0].until(lambda: len(list(cwd.glob("log.*"))) == 2) or void(f"no start: {first[0].said()[-300:]}")
directories = [next(it.dir.iterdir()) for it in first]
subprocess.run([CUTLINE, "snapshot", "--dir", directories[0]], capture_output=True).returncode == 0 or void("no snapshot")
for it in first:
    it.stop()
if not CONTROL:
    shutil.rmtree(directories[1])
(cues / "go").touch()
second = step(1, "--wait 15s", [it.home for it in first])
codes = [it.wait(90) for it in second]

if codes == [69, 69] and len(list(second[1].dir.glob("cutline-*-0-1-*"))) == 1:
    broken("both nodes return 69, although one has the commit and the other could take the lost one's place")
held("the job has resumed") if codes == [0, 0] else void(f"exit {codes}: {second[0].said()[-300:]}")
