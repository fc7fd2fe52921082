#!/usr/bin/env python3
"""B138: a script answers a model's requests under one name. After a loss it answers the repeated request again, and the
model must not take that for the answer to its next one. Each answer has a date in it, so no two are the same. `control`: no loss."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

CUES, cwd = fresh(), fresh()
(cwd / "model.sh").write_text(f"""
at() {{ : >{CUES}/at.$1; until [ -e {CUES}/$1 ]; do sleep 0.02; done; }}
ask() {{ echo $1 >draft; mv draft request; until [ -e answer ]; do sleep 0.02; done; cat answer >>result; rm answer; }}
[ $PMI_RANK = 0 ] || {{ at end; exit; }}
at saved; ask 1; at lost; ask 2; : >{CUES}/end
""")
job = Job(f"--local-nodes 2 --interval off --exclude {CUES}", "-n 2 bash model.sh", cwd=cwd)


def reach(path):
    job.until(path.exists, 20) or void(f"no {path.name}")


def serve():
    reach(cwd / "request")
    (CUES / "taken").write_text((cwd / "request").read_text() + f"{time.time()}\n")
    (cwd / "request").unlink()
    return lambda: (CUES / "taken").rename(cwd / "answer")


reach(CUES / "at.saved")
job.ask("snapshot")
(CUES / "saved").touch()
serve()()
reach(CUES / "at.lost")
if "control" not in sys.argv:
    (CUES / "at.lost").unlink()
    os.kill(job.rank(0)["pid"], signal.SIGKILL)
    job.nth("restore_finished")
    if job.until((cwd / "request").exists, 10):
        answer = serve()
        job.until((CUES / "at.lost").exists, 5)
        answer()
(CUES / "lost").touch()
if job.until((cwd / "request").exists, 10) and job.wait(2) is None:
    serve()()
code = job.wait(20)
result = (cwd / "result").read_text().split()[::2]
if code == 0 and result != ["1", "2"]:
    broken(f"exit code 0, and the answers were {result}")
held(f"exit code {code}") if code in (0, 65) else void(f"exit code {code}")
