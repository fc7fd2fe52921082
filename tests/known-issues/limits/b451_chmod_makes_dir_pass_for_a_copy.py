#!/usr/bin/env python3
"""B451; P14: the same command resumes a job that was killed.

On one machine with no archive, a job is killed after a commit. `chmod -R` then goes over its --dir, and changes no content. The command
takes the directory for a copy, and stops with 65.

`control`: --dir is left alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent)); from rig import *

cues, cwd = fresh(), fresh()
(cues / "model.sh").write_text(f"echo began >>log; until [ -e {cues}/go ]; do sleep 0.05; done; echo ended >>log")
options, command = f"--interval off --exclude {cues}", f"-n 1 bash {cues}/model.sh"

job = Job(options, command, cwd)
job.until(lambda: (cwd / "log").exists() and any(it.is_symlink() for it in cwd.glob(".cutline-*.run.mark"))) or void("no mark")
job.ask("snapshot").returncode == 0 or void(f"no snapshot: {job.said()[-300:]}")
job.stop()
if "control" not in sys.argv[1:]:
    subprocess.run(["chmod", "-R", "go-rwx", job.dir], check=True)
(cues / "go").touch()
job = Job(options, command, cwd, job.home)
code = job.wait(60)

if code == 65 and "is a copy that may be" in job.said():
    broken("exit 65; the original --dir is taken for a copy")
held("the job has resumed") if code == 0 and (cwd / "log").read_text() == "began\nended\n" else void(f"exit {code}: {job.said()[-300:]}")
